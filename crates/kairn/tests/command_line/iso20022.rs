//! ISO 20022 files through `kairn submit`, `kairn statement` and the directories of `kairn connector`.

#[path = "../../../kairn-connector/tests/iso20022/messages.rs"]
pub mod messages;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
};

use kairn_protocol::DAY_MS;
use messages::*;

use crate::fixture::*;

fn format_purchase(workspace: &Workspace, references: (&str, &str)) -> String {
    format_instruction(references, ("RECE", BUYER, SELLER), &workspace.trade_date.to_string())
}

pub fn format_sale(workspace: &Workspace, references: (&str, &str)) -> String {
    format_instruction(references, ("DELI", SELLER, BUYER), &workspace.trade_date.to_string())
}

#[test]
fn submitted_messages_settle_once_and_appear_in_the_statement() {
    let workspace = Workspace::start_trading_network("");
    let submit = |bic, files| format!("submit --format iso20022 {files} --as {bic}");
    let purchases = [("B1", "T1"), ("B2", "T2")].map(|it| format_purchase(&workspace, it)).concat();
    workspace.write_file("buy.xml", &purchases);
    workspace.write_file("cut.xml", &purchases[..purchases.len() - 20]);
    workspace.expect_error(
        &submit(BUYER, "buy.xml cut.xml"),
        1,
        "nothing was submitted: cut.xml: line",
    );
    workspace.expect_error(&format!("trade T1 --as {BUYER}"), 1, "T1");
    workspace.expect_error(&format!("submit buy.xml cut.xml --as {BUYER}"), 2, "--format");
    assert_eq!(workspace.get_json(&submit(BUYER, "buy.xml"))["accepted"], 2);

    // The seller trusts the buyer, so its own TxId would be a second trade.
    let own_only = format_sale(&workspace, ("S1", "T1")).replace("<CmonId>T1</CmonId>", "");
    workspace.write_file("sell.xml", &(own_only + &format_sale(&workspace, ("S1", "T1"))));
    let output = workspace.run_command(&submit(SELLER, "sell.xml"));
    let report = String::from_utf8(output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(report.contains("would settle twice") && report.contains("1 duplicate"), "{report}");

    workspace.write_file("cancel.xml", &format_cancellation("B2", "RECE", ""));
    let report = workspace.get_json(&submit(BUYER, "buy.xml cancel.xml"));
    assert_eq!([&report["duplicate"], &report["cancel_requested"]], [2, 1]);
    let number = report["results"][2]["trade_number"].as_str().unwrap();
    let number = format!("<AcctSvcrTxId>{number}</AcctSvcrTxId>");
    workspace.wait_until(&format!("pending --as {SELLER}"), |it| it["total_count"] == 2);
    workspace.write_file("cancel.xml", &format_cancellation("NONREF", "RECE", &number));
    workspace.expect_error(&submit(SELLER, "cancel.xml"), 1, "1 of 1 messages were rejected");
    workspace.write_file("cancel.xml", &format_cancellation("NONREF", "DELI", &number));
    workspace.get_text(&submit(SELLER, "cancel.xml"));

    workspace.start_batches();
    workspace.wait_for_trade_status("T1", "settled");
    workspace.wait_for_trade_status("T2", "cancelled");
    workspace.wait_for_holding(BUYER, "EUR", "balance", "9990");
    let statement = workspace.get_text(&format!("statement --format iso20022 --as {BUYER}"));
    validate_messages(&statement);
    assert_eq!(find_text(&statement, "Unit"), Some("1"));
    assert!(statement.contains("ITBD</Cd></CdOrPrtry></Tp><Amt Ccy=\"EUR\">99.90<"), "{statement}");
}

/// A member's connector, as its back office sees it.
pub struct Directories(pub String);

impl Directories {
    pub fn start_connector(workspace: &mut Workspace, bic: &str) -> Self {
        let name = format!("connector-{bic}");
        let table = "[iso20022]\ninbound_directory = 'in'\noutbound_directory = 'out'\n";
        workspace.start_connector(&name, bic, table);
        let state_file = workspace.get_path(&format!("network/{name}/data/iso20022/state.log"));
        wait_for_condition("the connector has not started", || state_file.exists());
        Self(name)
    }

    pub fn send_file(&self, workspace: &Workspace, name: &str, text: &str) {
        let path = workspace.get_path(&format!("network/{}/in/{name}", self.0));
        fs::write(&path, text).unwrap();
        fs::rename(&path, path.with_extension("xml")).unwrap();
    }

    pub fn list_messages(&self, workspace: &Workspace) -> Vec<String> {
        let entries = fs::read_dir(workspace.get_path(&format!("network/{}/out", self.0))).unwrap();
        let paths = BTreeSet::from_iter(entries.map(|entry| entry.unwrap().path()));
        let paths = paths.iter().filter(|path| path.extension().is_some_and(|it| it == "xml"));
        let text: String = paths.map(|path| fs::read_to_string(path).unwrap()).collect();
        text.lines().filter(|line| line.starts_with("<Message>")).map(str::to_owned).collect()
    }

    /// Waits for a message that has all of `parts`.
    #[track_caller]
    fn wait_for_message(&self, workspace: &Workspace, parts: &[&str]) {
        wait_for_condition(&format!("{} has no message with {parts:?}", self.0), || {
            let messages = self.list_messages(workspace);
            messages.iter().any(|message| parts.iter().all(|part| message.contains(part)))
        });
    }
}

#[test]
fn connector_reports_each_step_of_a_trade() {
    let mut workspace = Workspace::start_trading_network("");
    workspace.get_text(&format!("agreements {BUYER} unlimited --mode matched --as {SELLER}"));
    workspace.submit_purchases(&["EARLY"]);
    let [buyer, seller] =
        [BUYER, SELLER].map(|it| Directories::start_connector(&mut workspace, it));
    let workspace = &workspace;
    let too_large = |text: String| text.replace("<Unit>1<", "<Unit>1000<");
    let purchases = [
        format_purchase(workspace, ("B1", "T1")).replace(SELLER, "NONEGB2L"),
        format_purchase(workspace, ("B1", "T1")),
        format_purchase(workspace, ("B1", "T9")),
        format_purchase(workspace, ("B9", "T1")),
        too_large(format_purchase(workspace, ("B2", "T2"))),
        format_purchase(workspace, ("B3", "T3")),
        format_cancellation("B3", "RECE", ""),
    ];
    buyer.send_file(workspace, "cut", &purchases[1][..100]);
    buyer.send_file(workspace, "purchases", &purchases.concat());
    buyer.wait_for_message(workspace, &["NONREF", "<Rjctd>", "cut.xml"]);
    buyer.wait_for_message(workspace, &[">B1<", "ICAG"]);
    buyer.wait_for_message(workspace, &[">B1<", "REFE", "TxId already names"]);
    buyer.wait_for_message(workspace, &[">B9<", "REFE"]);
    buyer.wait_for_message(workspace, &[">B1<", "<AckdAccptd>"]);
    buyer.wait_for_message(workspace, &[">B1<", "CMIS"]);
    buyer.wait_for_message(workspace, &[">B3<", "sese.027", "<AckdAccptd>"]);
    seller.wait_for_message(workspace, &["NONREF", ">T1<", "own_unmatched"]);

    let sales = [("S0", "EARLY"), ("S1", "T1")].map(|it| format_sale(workspace, it)).concat();
    seller.send_file(
        workspace,
        "sales",
        &(sales + &too_large(format_sale(workspace, ("S2", "T2")))),
    );
    buyer.wait_for_message(workspace, &[">B2<", "<Mtchd>"]);
    workspace.start_batches();
    buyer.wait_for_message(workspace, &["sese.025", "NONREF", ">EARLY<"]);
    buyer.wait_for_message(workspace, &["sese.025", ">B1<", "RECE", ">0.10<"]);
    seller.wait_for_message(workspace, &["sese.025", ">S1<", "DELI", ">0.10<"]);
    buyer.wait_for_message(workspace, &[">B2<", "CLAC"]);
    seller.wait_for_message(workspace, &[">S2<", "LACK"]);
    buyer.wait_for_message(workspace, &[">B3<", "sese.027", "CANI"]);

    workspace.get_text(&format!("hold T2 --as {SELLER}"));
    buyer.wait_for_message(workspace, &[">B2<", "PRCY"]);
    workspace.get_text(&format!("deposit {SELLER} {ISIN} 1000"));
    workspace.get_text(&format!("release T2 --as {SELLER}"));
    buyer.wait_for_message(workspace, &["sese.025", ">B2<", "<Unit>1000<"]);
    buyer.send_file(workspace, "late", &(format_cancellation("T1", "RECE", "") + &purchases[1]));
    buyer.wait_for_message(workspace, &["sese.027", "DSET"]);
    buyer.wait_for_message(workspace, &[">B1<", "does not settle again"]);
    let messages = buyer.list_messages(workspace);
    assert_eq!(messages.iter().filter(|it| it.contains("sese.025")).count(), 3);
    validate_messages(&[messages, seller.list_messages(workspace)].concat().concat());
}

#[test]
fn connector_maps_dates_holds_free_deliveries_and_partial_settlement() {
    let mut workspace = Workspace::start_trading_network("");
    let seller = Directories::start_connector(&mut workspace, SELLER);
    let workspace = &workspace;
    let add_parameter = |references, element: &str| {
        format_sale(workspace, references)
            .replace("<SttlmParams>", &format!("<SttlmParams>{element}"))
    };
    let later_date = kairn_protocol::TradeDate(workspace.trade_date.0 + 3);
    let format_date = |date| format!("<SttlmDt><Dt><Dt>{date}<");
    let partial = add_parameter(("S4", "T4"), "")
        .replace("</SttlmParams>", "<PrtlSttlmInd>PART</PrtlSttlmInd></SttlmParams>");
    let sales = [
        format_sale(workspace, ("S1", "T1"))
            .replace(&format_date(workspace.trade_date), &format_date(later_date)),
        add_parameter(("S2", "T2"), "<HldInd><Ind>true</Ind></HldInd>"),
        format_sale(workspace, ("S3", "T3")).replace("APMT", "FREE").replace(">0.10<", ">0<"),
        partial.replace("<Unit>1<", "<Unit>1000<").replace(">0.10<", ">10.00<"),
    ];
    workspace.get_text(&format!("agreements {SELLER} unlimited --mode trusted --as {BUYER}"));
    seller.send_file(workspace, "sales", &sales.concat());
    seller.wait_for_message(workspace, &[">S4<", "<AckdAccptd>"]);
    workspace.start_batches();
    seller.wait_for_message(workspace, &[">S1<", "FUTU", "not_due", &format_date(later_date)]);
    seller.wait_for_message(workspace, &[">S2<", "PREA"]);
    seller.wait_for_message(workspace, &["sese.025", ">S3<", "<Pmt>FREE"]);
    seller.wait_for_message(workspace, &[">S4<", "LACK"]);

    workspace.get_text(&format!("split T4 10 --as {SELLER}"));
    seller.wait_for_message(workspace, &[">S4<", ">PART<"]);
    seller.wait_for_message(workspace, &["sese.025", ">S4<", "PAIN", "<Unit>10<", ">0.10<"]);
    workspace.get_text(&format!("deposit {SELLER} {ISIN} 1000"));
    seller.wait_for_message(workspace, &["sese.025", ">S4<", "PARC", "<Unit>990<", ">9.90<"]);
    let messages = seller.list_messages(workspace);
    assert_eq!(messages.iter().filter(|it| it.contains("sese.025")).count(), 3);
    assert!(!messages.iter().any(|it| it.contains("<Canc>")), "the parent is not cancelled");
    validate_messages(&messages.concat());
}

/// F510, F511: a `TxId` is free again once its trade is final.
#[test]
fn late_cancellation_of_a_settled_trade_cancels_no_other() {
    let mut workspace = Workspace::start_trading_network("");
    let buyer = Directories::start_connector(&mut workspace, BUYER);
    let workspace = &workspace;
    let format_uncovered =
        |references| format_purchase(workspace, references).replace("<Unit>1<", "<Unit>1000<");
    let purchases = [("1001", "T1"), ("1002", "T2")].map(|it| format_purchase(workspace, it));
    buyer.send_file(workspace, "first", &purchases.concat());
    workspace.start_batches();
    buyer.wait_for_message(workspace, &["sese.025", ">1001<"]);
    buyer.wait_for_message(workspace, &["sese.025", ">1002<"]);
    let settled = workspace.get_json(&format!("trade T2 --as {BUYER}"));
    let number = settled["trade_number"].as_str().unwrap();
    let messages = [
        format_uncovered(("1003", "1001")),
        format_cancellation("1001", "RECE", ""),
        format_uncovered(("1002", "T4")),
        format_cancellation("1002", "RECE", &format!("<AcctSvcrTxId>{number}</AcctSvcrTxId>")),
    ];
    buyer.send_file(workspace, "second", &messages.concat());
    buyer.wait_for_message(workspace, &["sese.027", ">1001<", "NRGN", "of TxId \"1003\""]);
    buyer.wait_for_message(workspace, &["sese.027", ">1002<", "NRGN", "trade number differs"]);
    for trade_id in ["1001", "T4"] {
        workspace.wait_until(&format!("trade {trade_id} --as {BUYER}"), |trade| {
            trade["pending"]["is_cancel_requested"] == false
        });
    }
}

/// F515: the next business date can open before midnight (UTC).
#[test]
fn connector_takes_a_trade_that_settles_on_the_open_business_date() {
    let mut workspace = Workspace::start_trading_network("");
    workspace.start_batches();
    let now = jiff::Timestamp::now();
    let date = kairn_protocol::TradeDate::from_time_ms(now.as_millisecond() as u64 + DAY_MS);
    workspace.write_file(
        "calendar.csv",
        &format!("date,opening,cutoff\n{date},{now:.0},{date}T17:00Z\n"),
    );
    workspace.get_text("operator calendar calendar.csv");
    workspace
        .wait_until(&format!("fails --as {BUYER}"), |it| it["business_date"] == date.to_string());
    let buyer = Directories::start_connector(&mut workspace, BUYER);
    let purchase = format_instruction(("B1", "T1"), ("RECE", BUYER, SELLER), &date.to_string());
    buyer.send_file(&workspace, "purchase", &purchase);
    buyer.wait_for_message(&workspace, &["sese.025", &format!("<FctvSttlmDt><Dt><Dt>{date}<")]);
}

/// F512.
#[test]
fn cancellation_of_a_split_trade_completes_for_each_child() {
    let mut workspace = Workspace::start_trading_network("");
    let buyer = Directories::start_connector(&mut workspace, BUYER);
    let workspace = &workspace;
    let purchase = format_purchase(workspace, ("B1", "T1"))
        .replace("</SttlmParams>", "<PrtlSttlmInd>PART</PrtlSttlmInd></SttlmParams>")
        .replace("<Unit>1<", "<Unit>2000<");
    buyer.send_file(workspace, "purchase", &purchase);
    workspace.start_batches();
    buyer.wait_for_message(workspace, &[">B1<", "CLAC"]);
    workspace.get_text(&format!("split T1 1000 --as {SELLER}"));
    buyer.wait_for_message(workspace, &[">B1<", ">PART<"]);
    buyer.send_file(workspace, "cancellation", &format_cancellation("B1", "RECE", ""));
    buyer.wait_for_message(workspace, &["sese.027", ">B1<", "<AckdAccptd>"]);
    workspace.get_text(&format!("cancel T1 --as {SELLER}"));
    wait_for_condition("a child has no completed cancellation", || {
        buyer.list_messages(workspace).iter().filter(|it| it.contains("CANI")).count() == 2
    });
    buyer.send_file(workspace, "repeat", &format_cancellation("T1", "RECE", ""));
    buyer.wait_for_message(workspace, &["sese.027", ">T1<", "CANI"]);
    validate_messages(&buyer.list_messages(workspace).concat());
}

#[test]
fn killed_connector_confirms_each_trade_under_one_message_id() {
    const ROUND_COUNT: usize = 8;
    const TRADES_PER_ROUND: usize = 500;
    const TRADE_COUNT: usize = ROUND_COUNT * TRADES_PER_ROUND;
    let mut workspace = Workspace::start_trading_network("");
    workspace.get_text(&format!("deposit {BUYER} EUR 1000000"));
    workspace.get_text(&format!("deposit {SELLER} {ISIN} 100000"));
    workspace.start_batches();
    let buyer = Directories::start_connector(&mut workspace, BUYER);
    for round in 0..ROUND_COUNT {
        let format_message = |index| {
            format_purchase(
                &workspace,
                (&format!("B{round}-{index}"), &format!("T{round}-{index}")),
            )
        };
        let text: String = (0..TRADES_PER_ROUND).map(format_message).collect();
        let output_count = buyer.list_messages(&workspace).len();
        buyer.send_file(&workspace, &format!("round-{round}"), &text);
        // The kill comes right after the file is claimed, or after the next output.
        let path = workspace.get_path(&format!("network/{}/in/round-{round}.xml", buyer.0));
        wait_for_condition("the connector makes no progress", || match round % 2 {
            0 => !path.exists(),
            _ => buyer.list_messages(&workspace).len() > output_count,
        });
        workspace.kill_node(&buyer.0);
        workspace.start_node(&buyer.0, "connector");
    }
    let group_message_ids = |part: &str| {
        let mut ids = BTreeMap::<String, BTreeSet<String>>::new();
        for message in buyer.list_messages(&workspace).iter().filter(|it| it.contains(part)) {
            let get_text = |name| find_text(message, name).unwrap().to_owned();
            ids.entry(get_text("AcctOwnrTxId")).or_default().insert(get_text("BizMsgIdr"));
        }
        ids
    };
    wait_for_condition("a trade has no sese.025", || {
        group_message_ids("sese.025").len() >= TRADE_COUNT
    });
    for ids in ["sese.025", "<AckdAccptd>"].map(group_message_ids) {
        assert!(ids.len() == TRADE_COUNT && !ids.contains_key("NONREF"));
        assert!(ids.values().all(|it| it.len() == 1));
        assert_eq!(BTreeSet::from_iter(ids.values().flatten()).len(), TRADE_COUNT);
    }
    workspace.wait_for_holding(BUYER, ISIN, "balance", &TRADE_COUNT.to_string());
}
