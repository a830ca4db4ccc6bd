//! Measures the time from a trade's scheduled submission to its acknowledgement, at a fixed rate:
//! through the connector's FIX acceptor, or directly through the member API for comparison.
//!
//! Usage: `fix_latency fix|api CONNECTOR_CONFIG SELLER_BIC ISIN TRADES_PER_SECOND SECONDS`
//!
//! It submits real purchases of one unit, so run it only on a test network.

use std::{
    io::{Read, Write},
    net::TcpStream,
    path::Path,
    sync::mpsc,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use kairn_api::load_secret;
use kairn_connector::{
    ConnectorConfig,
    fix::codec::{FieldWriter, Message, measure_frame, write_frame},
};
use kairn_member_api::{
    ApiClient,
    types::{SubmissionStatus, TradeRequest, U64},
};
use kairn_platform::Environment;
use kairn_protocol::TradeDate;

struct Workload {
    seller: String,
    isin: String,
    rate: u32,
    trade_count: u32,
    start: Instant,
    start_ms: u64,
}

impl Workload {
    fn get_due_time(&self, index: u32) -> Instant {
        self.start + Duration::from_secs(1) * index / self.rate
    }

    /// Calls `send` with the indexes that have become due, at most once in `interval`.
    fn run_schedule(&self, interval: Duration, mut send: impl FnMut(std::ops::Range<u32>)) {
        let mut next_index = 0;
        while next_index < self.trade_count {
            std::thread::sleep(interval);
            let (now, first_index) = (Instant::now(), next_index);
            while next_index < self.trade_count && self.get_due_time(next_index) <= now {
                next_index += 1;
            }
            if next_index > first_index {
                send(first_index..next_index);
            }
        }
    }
}

fn measure_api(config: &ConnectorConfig, workload: &Workload) -> anyhow::Result<Vec<Duration>> {
    let runtime = tokio::runtime::Runtime::new()?;
    let client =
        ApiClient::new(&config.member.url, &load_secret(&config.member.token_file)?, None)?;
    let (buyer, mut requests) = (runtime.block_on(client.get_status())?.bic, Vec::new());
    workload.run_schedule(Duration::from_millis(1), |indexes| {
        let trades = Vec::from_iter(indexes.clone().map(|index| TradeRequest {
            trade_id: format!("{}-{index}", workload.start_ms),
            trade_date: TradeDate::from_time_ms(workload.start_ms).to_string(),
            buyer: buyer.clone(),
            seller: workload.seller.clone(),
            isin: workload.isin.clone(),
            quantity: U64(1),
            amount: U64(1),
            ..TradeRequest::default()
        }));
        let client = client.clone();
        let request = async move { (client.submit_trades(&trades).await, Instant::now()) };
        requests.push((indexes, runtime.spawn(request)));
    });
    let mut latencies = Vec::new();
    for (indexes, request) in requests {
        let (results, answer_time) = runtime.block_on(request)?;
        for (index, result) in indexes.zip(results?) {
            ensure!(result.status == SubmissionStatus::Accepted, "{result:?}");
            latencies.push(answer_time - workload.get_due_time(index));
        }
    }
    Ok(latencies)
}

fn measure_fix(config: &ConnectorConfig, workload: &Workload) -> anyhow::Result<Vec<Duration>> {
    let fix = config.fix.as_ref().context("the configuration has no [fix] table")?;
    let mut stream = TcpStream::connect(fix.listen_address)?;
    stream.set_nodelay(true)?;
    let mut next_number = 1..;
    let mut write_message = |output: &mut Vec<u8>, message_type: &str, body: &str| {
        let mut header = FieldWriter::default();
        header
            .push_field(35, message_type)
            .push_field(49, &fix.sessions[0].comp_id)
            .push_field(56, &fix.comp_id)
            .push_integer(34, next_number.next().unwrap_or_default())
            .push_timestamp(52, workload.start_ms);
        write_frame(output, &header.0, body.replace('|', "\x01").as_bytes());
    };
    let (mut output, mut writer) = (Vec::new(), stream.try_clone()?);
    write_message(&mut output, "A", "98=0|108=30|141=Y|");
    let Workload { seller, isin, start_ms, .. } = workload;
    let date = TradeDate::from_time_ms(*start_ms).to_string().replace('-', "");
    let (id_sender, test_request_ids) = mpsc::channel();
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| read_answers(&mut stream, workload, id_sender));
        workload.run_schedule(Duration::from_micros(100), |indexes| {
            for id in test_request_ids.try_iter() {
                write_message(&mut output, "0", &format!("112={id}|"));
            }
            for index in indexes {
                let body = format!(
                    "571={index}|880={start_ms}-{index}|570=N|48={isin}|22=4|32=1|31=0.01|\
                     75={date}|60={date}-09:30:00|552=1|54=1|37=NONE|453=1|448={seller}|447=B|\
                     452=17|15=EUR|118=0.01|"
                );
                write_message(&mut output, "AE", &body);
            }
            writer.write_all(&std::mem::take(&mut output)).expect("the connection has ended");
        });
        reader.join().expect("the reader does not panic")
    })
}

fn read_answers(
    stream: &mut TcpStream,
    workload: &Workload,
    test_request_ids: mpsc::Sender<String>,
) -> anyhow::Result<Vec<Duration>> {
    let (mut input, mut buffer, mut latencies) = (Vec::new(), vec![0; 1 << 16], Vec::new());
    while latencies.len() < workload.trade_count as usize {
        let length = stream.read(&mut buffer)?;
        ensure!(length > 0, "the connector has closed the connection");
        input.extend(&buffer[..length]);
        let (now, mut offset) = (Instant::now(), 0);
        while let Some(length) = measure_frame(&input[offset..])? {
            let message = Message::parse(&input[offset..offset + length]);
            offset += length;
            match (message.get_type(), message.find_value(112)) {
                // A replay answers a trade of an earlier run.
                (b"AR", _) if !message.has_flag(97) => {
                    let index = latencies.len() as u32;
                    let answer = (message.find_integer(571), message.find_integer(939));
                    ensure!(
                        answer == (Some(index.into()), Some(0)),
                        "{}",
                        message.frame.escape_ascii()
                    );
                    latencies.push(now - workload.get_due_time(index));
                }
                (b"1", Some(id)) => test_request_ids.send(id.escape_ascii().to_string())?,
                _ => {}
            }
        }
        input.drain(..offset);
    }
    Ok(latencies)
}

fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [mode, config, seller, isin, rate, seconds] = arguments.as_slice() else {
        bail!(
            "usage: fix_latency fix|api CONNECTOR_CONFIG SELLER_BIC ISIN TRADES_PER_SECOND SECONDS"
        );
    };
    let (config, rate) = (ConnectorConfig::load(Path::new(config))?, rate.parse()?);
    let workload = Workload {
        seller: seller.clone(),
        isin: isin.clone(),
        rate,
        trade_count: rate * seconds.parse::<u32>()?,
        start: Instant::now() + Duration::from_millis(500),
        start_ms: Environment::from_system().get_time_ms(),
    };
    let mut latencies = match mode.as_str() {
        "fix" => measure_fix(&config, &workload)?,
        "api" => measure_api(&config, &workload)?,
        _ => bail!("the mode {mode:?} is neither fix nor api"),
    };
    let achieved_rate = latencies.len() as f64 / workload.start.elapsed().as_secs_f64();
    latencies.sort();
    let [p50, p90, p99] = [50, 90, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!("{mode}: {achieved_rate:.0} trades/s, p50 {p50:.2?}, p90 {p90:.2?}, p99 {p99:.2?}");
    Ok(())
}
