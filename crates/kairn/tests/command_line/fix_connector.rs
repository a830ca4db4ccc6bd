//! `kairn connector`, against a real QuickFIX initiator, and `kairn submit --format fix`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{Read, Write},
    net::TcpStream,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use kairn_connector::fix::codec::write_frame;

use crate::{
    fixture::*,
    iso20022::{
        Directories, format_sale,
        messages::{find_text, validate_messages},
    },
};

const SOURCE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/quickfix");
const CONNECTOR: &str = "buyer-connector";
const ROUND_COUNT: usize = 3;
/// More than the pipe to the initiator holds, so that it is sending when the last ones are written.
const TRADES_PER_ROUND: usize = 2000;
const TRADE_COUNT: usize = ROUND_COUNT * TRADES_PER_ROUND;

/// The buyer's back office.
struct Initiator {
    process: Child,
    output_file: PathBuf,
    trade_date: String,
}

impl Initiator {
    /// With `KAIRN_SCHEMA_DIRECTORY`, QuickFIX validates every message against its FIX44.xml.
    fn start(workspace: &Workspace, address: &str) -> Self {
        let dictionary = match std::env::var("KAIRN_SCHEMA_DIRECTORY") {
            Ok(directory) => format!("{directory}/FIX44.xml"),
            Err(_) => format!("{SOURCE_DIRECTORY}/groups.xml\nAllowUnknownMsgFields=Y"),
        };
        // QuickFIX resets the session at the end of its hours, so they must include the whole test.
        let hour = kairn_platform::Environment::from_system().get_time_ms() / 3_600_000;
        let (start_hour, end_hour) = ((hour - 1) % 24, (hour + 2) % 24);
        let (host, port) = address.split_once(':').unwrap();
        let settings = format!(
            "[DEFAULT]\nConnectionType=initiator\nReconnectInterval=1\nFileStorePath=quickfix\n\
             StartTime={start_hour:02}:00:00\nEndTime={end_hour:02}:00:00\n\
             [SESSION]\nBeginString=FIX.4.4\n\
             SenderCompID=DESK\nTargetCompID=KAIRN\nHeartBtInt=30\nSocketConnectHost={host}\n\
             SocketConnectPort={port}\nDataDictionary={dictionary}\n"
        );
        workspace.write_file("quickfix.cfg", &settings);
        let password = workspace.read_file(&format!("network/{CONNECTOR}/password"));
        let output_file = workspace.get_path("quickfix.out");
        let process = Command::new(workspace.get_path("initiator"))
            .args(["quickfix.cfg", password.trim()])
            .current_dir(workspace.get_path(""))
            .stdin(Stdio::piped())
            .stdout(File::create(&output_file).unwrap())
            .spawn();
        let trade_date = workspace.trade_date.to_string().replace('-', "");
        Self { process: process.unwrap(), output_file, trade_date }
    }

    fn send_report(&mut self, report_id: &str, trade_id: &str, trans_type: u8, amount: &str) {
        let date = &self.trade_date;
        let line = format!("{report_id} {trade_id} {trans_type} {date} {ISIN} {SELLER} {amount}\n");
        self.process.stdin.as_ref().unwrap().write_all(line.as_bytes()).unwrap();
    }

    fn list_messages(&self, message_type: &str) -> Vec<String> {
        let (output, pattern) =
            (fs::read_to_string(&self.output_file).unwrap(), format!("|35={message_type}|"));
        let lines = output.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        lines.filter(|line| line.contains(&pattern)).map(str::to_owned).collect()
    }

    fn wait_for_count(&self, message_type: &str, count: usize) {
        let message = format!("QuickFIX has received fewer than {count} of {message_type}");
        wait_for_condition(&message, || self.list_messages(message_type).len() >= count);
    }

    /// Sends a report, and returns its answer.
    fn exchange_report(&mut self, trade_id: &str, trans_type: u8, amount: &str) -> String {
        let count = self.list_messages("AR").len();
        self.send_report(&format!("R{count}"), trade_id, trans_type, amount);
        self.wait_for_count("AR", count + 1);
        self.list_messages("AR").remove(count)
    }
}

impl Drop for Initiator {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

fn get_field(message: &str, tag: u32) -> &str {
    let prefix = format!("{tag}=");
    message.split('|').find_map(|field| field.strip_prefix(&prefix)).unwrap_or_default()
}

/// Returns the response, which is empty if nothing listens.
fn fetch_page(address: &str, path: &str, token: &str) -> String {
    let mut response = String::new();
    if let Ok(mut stream) = TcpStream::connect(address) {
        let headers = format!("Authorization: Bearer {}\r\nConnection: close", token.trim());
        _ = write!(stream, "GET {path} HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n\r\n");
        _ = stream.read_to_string(&mut response);
    }
    response
}

fn wait_for_readiness(address: &str, expected_status: u16) {
    wait_for_condition(&format!("/readyz does not answer {expected_status}"), || {
        fetch_page(address, "/readyz", "").starts_with(&format!("HTTP/1.1 {expected_status}"))
    });
}

#[test]
fn trades_from_quickfix_and_sese_023_settle_once_although_both_connectors_are_killed() {
    if !Path::new("/usr/include/quickfix").exists() {
        return eprintln!("skipped: libquickfix-dev is not installed");
    }
    let build_directory = tempfile::tempdir().unwrap();
    let mut compiler = Command::new("g++")
        .args(["-std=c++14", "-w", &format!("{SOURCE_DIRECTORY}/initiator.cpp"), "-lquickfix"])
        .args(["-pthread", "-o", "initiator"])
        .current_dir(&build_directory)
        .spawn()
        .unwrap();
    let mut workspace = Workspace::start_trading_network("");
    workspace.get_text(&format!("deposit {SELLER} {ISIN} {TRADE_COUNT}"));
    workspace.get_text(&format!("deposit {BUYER} EUR {}", 10 * TRADE_COUNT));
    workspace.get_text(&format!("agreements {BUYER} unlimited --mode matched --as {SELLER}"));
    workspace.get_text(&format!("agreements {SELLER} unlimited --mode matched --as {BUYER}"));
    let seller = Directories::start_connector(&mut workspace, SELLER);
    let (fix_address, monitoring_address) = (allocate_address(), allocate_address());
    let tables = format!(
        "[monitoring]\nlisten_address = '{monitoring_address}'\ntoken_file = 'token'\n\
         [fix]\nlisten_address = '{fix_address}'\ncomp_id = 'KAIRN'\n\
         sessions = [{{ comp_id = 'DESK', password_file = 'password' }}]"
    );
    workspace.start_connector(CONNECTOR, BUYER, &tables);
    workspace.wait_for_log(CONNECTOR, "the FIX acceptor listens");
    wait_for_readiness(&monitoring_address, 200);
    assert!(compiler.wait().unwrap().success());
    fs::rename(build_directory.path().join("initiator"), workspace.get_path("initiator")).unwrap();
    let mut initiator = Initiator::start(&workspace, &fix_address);
    let token = workspace.read_file(&format!("network/{CONNECTOR}/token"));
    let fetch_metrics = || fetch_page(&monitoring_address, "/metrics", &token);

    // Each round kills both connectors in a burst, and QuickFIX sends the rest of that meanwhile.
    // In the last round the buyer's node is down too, so its connector has only unanswered reports.
    for round in 0..ROUND_COUNT {
        initiator.wait_for_count("A", round + 1);
        let is_node_down = round == ROUND_COUNT - 1;
        if is_node_down {
            initiator.wait_for_count("AR", round * TRADES_PER_ROUND);
            workspace.kill_node(&format!("members/{BUYER}"));
        }
        let indexes = round * TRADES_PER_ROUND..(round + 1) * TRADES_PER_ROUND;
        let sales: String = (indexes.clone())
            .map(|index| format_sale(&workspace, (&format!("S{index}"), &format!("T{index}"))))
            .collect();
        seller.send_file(&workspace, &format!("round-{round}"), &sales);
        for index in indexes.clone() {
            initiator.send_report(&format!("R{index}"), &format!("T{index}"), 0, "0.10");
            if index == indexes.end - 100 {
                if is_node_down {
                    wait_for_readiness(&monitoring_address, 503);
                    wait_for_condition("the connector has stored no report", || {
                        !fetch_metrics().contains("unanswered_messages{channel=\"fix-DESK\"} 0")
                    });
                    assert_eq!(initiator.list_messages("AR").len(), round * TRADES_PER_ROUND);
                }
                workspace.kill_node(CONNECTOR);
                workspace.kill_node(&seller.0);
            }
        }
        workspace.start_node(CONNECTOR, "connector");
        workspace.start_node(&seller.0, "connector");
    }
    workspace.start_member(BUYER);
    initiator.wait_for_count("AR", TRADE_COUNT);
    let answers = initiator.list_messages("AR");
    assert_eq!(answers.iter().find(|answer| get_field(answer, 939) != "0"), None);
    let numbers: BTreeMap<_, _> =
        answers.iter().map(|answer| (get_field(answer, 571), get_field(answer, 818))).collect();
    assert_eq!([answers.len(), BTreeSet::from_iter(numbers.values()).len()], [TRADE_COUNT; 2]);

    let mut exchange = |trade_id, trans_type, amount| {
        let answer = initiator.exchange_report(trade_id, trans_type, amount);
        [939, 150, 818, 58].map(|tag| get_field(&answer, tag)).join(" ")
    };
    assert_eq!(exchange("T0", 0, "0.10"), format!("0 F {} ", numbers["R0"]));
    assert!(exchange("X", 0, "0.001").ends_with("Kairn does not round"));
    assert!(exchange("X", 1, "0.10").starts_with("1 8 "));
    assert!(exchange("X", 0, "0.10").starts_with("0 F "));
    assert!(exchange("X", 1, "0.20").starts_with("1 8 "));
    assert!(exchange("X", 1, "0.10").starts_with("0 6 "));

    workspace.start_batches();
    workspace.wait_for_trade_status("X", "cancelled");
    workspace.wait_until(&format!("pending --as {BUYER}"), |page| page["total_count"] == 0);
    workspace.wait_for_holding(BUYER, ISIN, "balance", &TRADE_COUNT.to_string());
    workspace.wait_for_holding(SELLER, "EUR", "balance", &(10 * TRADE_COUNT).to_string());
    wait_for_condition("a sale has no sese.025", || {
        let messages = seller.list_messages(&workspace);
        let confirmations = messages.iter().filter(|message| message.contains("sese.025"));
        let references = confirmations.filter_map(|message| find_text(message, "AcctOwnrTxId"));
        BTreeSet::from_iter(references.filter(|it| it.starts_with('S'))).len() == TRADE_COUNT
    });
    validate_messages(&String::from_iter(
        seller.list_messages(&workspace).into_iter().step_by(499),
    ));

    wait_for_readiness(&monitoring_address, 200);
    assert!(fetch_page(&monitoring_address, "/metrics", "wrong").starts_with("HTTP/1.1 401"));
    assert!(fetch_metrics().contains("connector_rejected_messages_total{channel=\"fix-DESK\"} 3"));
    drop(initiator.process.stdin.take());
    initiator.wait_for_count("5", 1);
    assert_eq!(initiator.list_messages("3"), [""; 0]);
}

#[test]
fn submitted_fix_file_applies_once_and_a_cut_one_not_at_all() {
    let workspace = Workspace::start_trading_network("");
    let date = workspace.trade_date.to_string().replace('-', "");
    let format_report = |fields: &str| {
        let body = format!(
            "35=AE|49=DESK|56=KAIRN|34=1|52={date}-09:30:00|571=R|{fields}|48={ISIN}|22=4|32=1|\
             75={date}|552=1|54=1|453=1|448={SELLER}|447=B|452=17|1=BOOK|15=EUR|118=0.10|"
        );
        let mut frame = Vec::new();
        write_frame(&mut frame, body.replace('|', "\x01").as_bytes(), &[]);
        String::from_utf8(frame).unwrap() + "\n"
    };
    let file = ["880=T1", "880=T2", "880=T2|487=1"].map(format_report).concat();
    let submit = format!("submit --format fix trades.fix --account BOOK --as {BUYER}");
    workspace.write_file("trades.fix", &file[..file.len() - 5]);
    workspace.expect_error(&submit, 1, "nothing was submitted: trades.fix: message 3");
    workspace.write_file("trades.fix", &file);
    for expected in [[2, 0, 1], [0, 2, 1]] {
        let report = workspace.get_json(&submit);
        assert_eq!(["accepted", "duplicate", "cancel_requested"].map(|it| &report[it]), expected);
    }
    workspace.write_file("trades.fix", &format_report("880=T3|64=21000101"));
    workspace.expect_error(&submit, 1, "1 of 1 messages were rejected");
    // F514: the other BIC has the same sum of bytes, so the checksum stays valid.
    workspace.write_file("trades.fix", &format_report("880=T1|487=1").replace(SELLER, "LELSFRPP"));
    let report = String::from_utf8(workspace.run_command(&submit).stdout).unwrap();
    assert!(report.contains("the counterparty differs"), "{report}");
}
