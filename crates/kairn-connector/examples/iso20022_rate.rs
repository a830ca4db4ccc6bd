//! Measures the ISO 20022 reader and writer on one core, without a network.
//!
//! `cargo run --release -p kairn-connector --example iso20022_rate -- FILE BIC` reads a file of
//! sese.023 from the member `BIC`, and writes as many sese.025 into a sink.

use std::{fs::File, io, time::Instant};

use anyhow::Context;
use kairn_connector::{
    Instruction, TradeMapper,
    iso20022::{AccountOwner, MessageWriter, read_messages},
    status::{OwnDetails, Status, TradeStatus, TradeSummary, derive_message_id},
};
use kairn_protocol::TradeDate;

fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let (path, bic) = arguments.next().zip(arguments.next()).context("pass FILE and BIC")?;
    let (mapper, input) =
        (TradeMapper::new(&bic, "EUR", &[]), io::BufReader::new(File::open(path)?));
    let (start, mut message_count, mut last_trade) = (Instant::now(), 0u32, None);
    for message in read_messages(input, &mapper, TradeDate(u16::MAX)) {
        if let Instruction::New(trade) = message?.instruction? {
            (message_count, last_trade) = (message_count + 1, Some(trade));
        }
    }
    let compute_rate = |start: Instant| f64::from(message_count) / start.elapsed().as_secs_f64();
    println!("read {message_count} messages, {:.0} a second", compute_rate(start));

    let trade = &TradeSummary::from_new_trade(&last_trade.context("the file has no sese.023")?, 1);
    let mut writer = MessageWriter::new(io::sink(), &AccountOwner::new(&bic, "EUR", &[]), 0);
    let (details, status) = (
        &OwnDetails::default(),
        TradeStatus::Settled { date: trade.trade_date, has_pending_siblings: false },
    );
    let start = Instant::now();
    for index in 0..message_count {
        writer
            .write_status(&derive_message_id(&index), Status::Trade { trade, details, status })?;
    }
    writer.finish()?;
    println!("wrote {message_count} messages, {:.0} a second", compute_rate(start));
    Ok(())
}
