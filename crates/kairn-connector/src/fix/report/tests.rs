use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{
    NewTrade, Outcome,
    fix::{
        acknowledgement::{create_acknowledgement, find_session_reject},
        codec::{encode_message, measure_frame, write_frame},
        read_messages,
    },
};

const TODAY: TradeDate = TradeDate(20_826);
const HEADER: &str = "35=AE|49=DESK|56=KAIRN|34=2|52=20270108-09:30:00";
const TERMS: &str = "571=R-1|880=UTI-1|570=N|55=SAP|48=DE0007164600|22=4|32=100|31=200|\
    75=20270107|60=20270107-23:59:59.999999999";
const ONE_SIDE: &str = "552=1|54=1|37=O-1|453=1|448=BANKFRPP|447=B|452=17|15=EUR|118=20000";
const TWO_SIDES: &str = "552=2|54=1|37=O-1|453=1|448=BANKFRPP|447=B|452=1|1=THEIRS|15=EUR|\
    118=20000|54=2|37=O-2|453=1|448=BANKDEFFXXX|447=B|452=1|1=OURS|118=20000.00";

fn create_mapper() -> TradeMapper {
    TradeMapper::new("BANKDEFF", "EUR", &["OURS".to_owned()])
}

/// Returns the valid report with `sides`, in which `replacement` replaces `original`.
fn edit_report(sides: &str, original: &str, replacement: &str) -> Vec<u8> {
    let fields = format!("{HEADER}|{TERMS}|{sides}");
    assert!(fields.contains(original), "{original}");
    encode_message(fields.replacen(original, replacement, 1))
}

fn add_fields(fields: &str) -> Vec<u8> {
    edit_report(&format!("{ONE_SIDE}|{fields}"), "", "")
}

fn read_frame(frame: &[u8]) -> Result<Instruction, Rejection> {
    read_report(&Message::parse(frame), &create_mapper(), &[], TODAY)
}

#[track_caller]
fn read_trade(frame: &[u8]) -> NewTrade {
    match read_frame(frame) {
        Ok(Instruction::New(trade)) => trade,
        other => panic!("expected a new trade, got {other:?}"),
    }
}

#[track_caller]
fn expect_rejection(frame: &[u8], expected: &str) {
    let text = read_frame(frame).expect_err(expected).text;
    assert!(text.contains(expected), "{text:?} lacks {expected:?}");
}

#[test]
fn trade_takes_its_id_from_the_match_id_and_its_date_from_tag_75() {
    let frame = edit_report(ONE_SIDE, "60=20270107-23", "60=20270108-00");
    let request = read_trade(&frame).request;
    assert_eq!([request.trade_id, request.trade_date], ["UTI-1", "2027-01-07"]);
    assert_eq!([request.buyer, request.seller], ["BANKDEFF", "BANKFRPP"]);
    assert_eq!((request.quantity.0, request.amount.0), (100, 2_000_000));
    expect_rejection(&edit_report(ONE_SIDE, "880=UTI-1|", ""), "could settle twice");
}

#[test]
fn two_sides_are_never_read_as_one() {
    let request = read_trade(&edit_report(TWO_SIDES, "", "")).request;
    assert_eq!([request.buyer, request.seller], ["BANKFRPP", "BANKDEFF"]);
    for (original, replacement, expected) in [
        ("552=2", "552=1", "tag 552"),
        ("|54=2", "", "tag 453 appears more than once"),
        ("54=2", "54=1", "one buy and one sell"),
        ("453=1", "453=2", "tag 453"),
        ("552=2|54=1|37=O-1|453=1", "552=2|453=1|54=1", "precedes the first tag"),
        ("118=20000.00", "118=20000.01", "two different amounts"),
        ("BANKDEFFXXX", "BANKGB2L", "account"),
        ("1=OURS", "1=CLIENT-7", "CLIENT-7"),
        ("453=1", "453=2|448=BANKGB2L|447=B|452=17", "contra firm of one side"),
    ] {
        expect_rejection(&edit_report(TWO_SIDES, original, replacement), expected);
    }
    let third_party = TWO_SIDES.replace("1=THEIRS|", "");
    expect_rejection(&edit_report(&third_party, "BANKDEFFXXX", "BANKGB2L"), "instructing party");
}

#[test]
fn unknown_tags_and_the_order_of_fields_do_not_end_a_group() {
    let sides = "552=2|54=2|9001=x|118=20000|453=3|448=JO|452=11|9002=y|447=D|448=BANKGB2L|447=B|\
        452=1|802=1|523=Desk|803=9|448=BANKDEFF|9003=z|452=4|447=B|15=EUR|37=O|54=1|453=1|\
        448=BANKFRPP|452=1|447=B";
    let request = read_trade(&edit_report(sides, "", "")).request;
    assert_eq!([request.buyer, request.seller], ["BANKFRPP", "BANKDEFF"]);
}

#[test]
fn decimals_are_converted_exactly_or_rejected() {
    let with_amount = |text| edit_report(ONE_SIDE, "118=20000", &format!("118={text}"));
    for (text, expected) in
        [("020000.0", 2_000_000), ("20000.00000", 2_000_000), ("536.30", 53_630)]
    {
        assert_eq!(read_trade(&with_amount(text)).request.amount.0, expected);
    }
    for text in ["1.005", "2e4", "-5", "99999999999999999999"] {
        expect_rejection(&with_amount(text), text);
    }
    expect_rejection(&edit_report(ONE_SIDE, "32=100", "32=100.5"), "does not round");
}

#[test]
fn gross_amount_settles_only_if_nothing_adjusts_it() {
    let with_amounts = |fields| edit_report(ONE_SIDE, "118=20000", fields);
    assert_eq!(read_trade(&with_amounts("381=5|159=0.00")).request.amount.0, 500);
    assert_eq!(read_trade(&with_amounts("381=5|159=1|118=6")).request.amount.0, 600);
    for fields in ["381=5|159=0.01", "381=5|12=1", "381=5|136=1|137=2", "58=no amount"] {
        expect_rejection(&with_amounts(fields), "NetMoney (118)");
    }
}

#[test]
fn field_that_changes_the_meaning_rejects_the_report() {
    for fields in [
        "487=2",
        "487=4",
        "856=1",
        "856=3",
        "150=G",
        "39=4",
        "572=R-0",
        "828=3",
        "63=3",
        "63=7|64=20270108",
        "919=1",
        "167=REPO",
        "916=20270108",
        "228=0.5",
        "231=100",
        "854=1",
        "797=Y",
        "577=1",
        "78=1|79=FUND",
        "555=1",
        "711=1",
        "232=1",
        "65=WI",
        "803=10",
        "1003=X",
    ] {
        let tag = fields.split('=').next().unwrap();
        expect_rejection(&add_fields(fields), &format!("tag {tag} "));
    }
    expect_rejection(&add_fields("64=20260109"), "settlement date 2026-01-09");
    let dated = read_trade(&add_fields("63=3|64=20270112"));
    assert_eq!(dated.request.settlement_date.as_deref(), Some("2027-01-12"));
    expect_rejection(&add_fields("120=USD"), "one currency");
    expect_rejection(&add_fields("32=5"), "tag 32 appears more than once");
    expect_rejection(&edit_report(ONE_SIDE, "54=1", "54=F"), "tag 54");
    expect_rejection(&edit_report(ONE_SIDE, "22=4", "22=1"), "ISIN");
    expect_rejection(&edit_report(ONE_SIDE, "447=B", "447=D"), "BIC");
    expect_rejection(&edit_report(ONE_SIDE, "453=1", "453=2|448=C|447=D|452=28"), "tag 452");
    expect_rejection(&edit_report(ONE_SIDE, "34=2", "34=2|115=OTHER"), "both parties");
    read_trade(&add_fields("487=0|856=0|150=F|39=2|63=2|64=20270108|228=1.0|919=0|577=0|58=text"));
    let frame = add_fields("1003=X");
    assert!(read_report(&Message::parse(&frame), &create_mapper(), &[1003], TODAY).is_ok());
}

#[test]
fn each_form_of_a_cancellation_carries_the_terms() {
    for fields in ["487=1|150=F|572=R-0", "487=0|856=6", "150=H|39=4"] {
        let Ok(Instruction::Cancel(cancellation)) = read_frame(&add_fields(fields)) else {
            panic!("{fields} is not a cancellation");
        };
        let Cancellation { target, trade_date, side, quantity, amount, .. } = cancellation;
        assert_eq!(
            (target, trade_date),
            (TradeTarget::Id("UTI-1".into()), Some(TradeDate(20_825)))
        );
        assert_eq!((side, quantity, amount), (Some(Side::Buy), Some(100), Some(2_000_000)));
    }
}

/// F513: the look-up of such an id failed for ever, and no later report got an answer.
#[test]
fn cancellation_of_an_overlong_id_is_rejected_without_a_lookup() {
    let fields = format!("880={}|487=1", "%".repeat(30_000));
    expect_rejection(&edit_report(ONE_SIDE, "880=UTI-1", &fields), "longer than any trade_id");
}

fn format_answer(frame: &[u8], outcome: Outcome) -> String {
    let message = Message::parse(frame);
    let answer = find_session_reject(&message);
    let answer = answer.unwrap_or_else(|| create_acknowledgement(&message, &outcome));
    format!("{}|{}", answer.message_type, answer.body.escape_ascii()).replace("\\x01", "|")
}

#[test]
fn answers_have_their_fields_in_dictionary_order() {
    let accepted = Outcome::Accepted { trade_number: 7, batch_id: 1, is_duplicate: false };
    let instrument = "880=UTI-1|55=SAP|48=DE0007164600|22=4|";
    assert_eq!(
        format_answer(&add_fields("856=0|487=0"), accepted.clone()),
        format!("AR|571=R-1|487=0|856=0|150=F|939=0|818=7|{instrument}")
    );
    let rejected = Outcome::Rejected(Rejection::new(Code::Party, "é\x01939=0"));
    assert_eq!(
        format_answer(&add_fields("572=R-0|856=99"), rejected),
        format!("AR|571=R-1|150=8|572=R-0|939=1|751=1|{instrument}58=??939=0|")
    );
    for (original, replacement, expected) in [
        ("35=AE", "35=D", "j|45=2|372=D|380=3|"),
        ("571=R-1|", "", "3|45=2|371=571|372=AE|373=1|"),
        ("570=N", "570=", "3|45=2|371=570|372=AE|373=4|"),
        ("570=N", "x=N", "3|45=2|372=AE|373=0|"),
    ] {
        let answer = format_answer(&edit_report(ONE_SIDE, original, replacement), accepted.clone());
        assert!(answer.starts_with(expected), "{answer}");
    }
}

#[test]
fn file_is_read_at_any_buffer_size_and_refused_if_it_is_cut() {
    let (mapper, report) = (create_mapper(), edit_report(ONE_SIDE, "", ""));
    let parts: [&[u8]; 6] =
        [b"\xef\xbb\xbf", &report, b"\r\n", &encode_message("35=0"), &add_fields("487=1"), b"\n"];
    let file = parts.concat();
    let read_file = |bytes: &[u8], capacity| -> Result<Vec<bool>, String> {
        read_messages(std::io::BufReader::with_capacity(capacity, bytes), &mapper, TODAY)
            .map(|message| Ok(message.map_err(|error| error.0)?.is_cancellation))
            .collect()
    };
    for capacity in [1, 7, 4096] {
        assert_eq!(read_file(&file, capacity), Ok(vec![false, true]));
        let error = read_file(&file[..file.len() - 2], capacity).unwrap_err();
        assert!(error.starts_with("message 3: the file ends"), "{error}");
        assert_eq!(read_file(b"\n", capacity), Err("message 1: the file is empty".to_owned()));
    }
}

/// Returns `fields` after a few random edits of its bytes and fields.
pub fn mutate_fields(fields: &str, random: &mut ChaCha8Rng) -> Vec<u8> {
    const FRAGMENTS: [&str; 14] = [
        "|",
        "=",
        "0",
        "9223372036854775807",
        "99999999999999999999",
        ".",
        "é",
        "|354=3|355=",
        "|54=2|",
        "|448=X|",
        "|43=Y|",
        "|141=Y|",
        "|123=Y|",
        "8=FIX.4.4|9=",
    ];
    let mut bytes = fields.as_bytes().to_vec();
    for _ in 0..random.random_range(0..4) {
        let start = random.random_range(0..=bytes.len());
        let end = bytes.len().min(start + random.random_range(0..12));
        match random.random_range(0..4) {
            0 => _ = bytes.drain(start..end),
            1 => bytes.insert(start, random.random()),
            2 => bytes.extend_from_within(start..end),
            _ => _ = bytes.splice(start..start, FRAGMENTS.choose(random).unwrap().bytes()),
        }
    }
    bytes
}

#[test]
fn mutated_input_always_gets_a_well_formed_answer() {
    let (mut random, mapper, mut valid_count) = (ChaCha8Rng::seed_from_u64(1), create_mapper(), 0);
    for sides in [ONE_SIDE, TWO_SIDES].repeat(10_000) {
        let frame =
            encode_message(mutate_fields(&format!("{HEADER}|{TERMS}|{sides}"), &mut random));
        assert_eq!(measure_frame(&frame), Ok(Some(frame.len())));
        let message = Message::parse(&frame);
        let answer = find_session_reject(&message).unwrap_or_else(|| {
            let outcome = read_frame(&frame).map(|_| Outcome::Cancelled { trade_number: 1 });
            valid_count += usize::from(outcome.is_ok());
            create_acknowledgement(&message, &outcome.unwrap_or_else(Outcome::Rejected))
        });
        let mut output = Vec::new();
        write_frame(&mut output, b"35=AR\x01", &answer.body);
        assert_eq!(Message::parse(&output).defect, None, "{}", frame.escape_ascii());
        let file = mutate_fields(&String::from_utf8_lossy(&frame), &mut random);
        assert!(read_messages(file.as_slice(), &mapper, TODAY).count() <= 2);
    }
    assert!((5_000..15_000).contains(&valid_count), "{valid_count}");
}

/// Reads other engines' messages from `KAIRN_SAMPLE_DIRECTORY`, if that is set.
#[test]
fn samples_are_framed_and_their_groups_match_their_counts() {
    let Some(directory) = std::env::var_os("KAIRN_SAMPLE_DIRECTORY") else { return };
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.extension().is_some_and(|extension| extension == "fix")) {
        let mut bytes = std::fs::read(&path).unwrap();
        // A sample from a log has `|` for SOH.
        if let Some(text) = str::from_utf8(&bytes).unwrap().strip_prefix("8=FIX.4.4|") {
            bytes = encode_message(&text[text.find("35=").unwrap()..text.rfind("|10=").unwrap()]);
        }
        let message = Message::parse(&bytes[..measure_frame(&bytes).unwrap().unwrap()]);
        assert_eq!(message.defect, None, "{path:?}");
        if message.get_type() == b"AE" {
            assert!(!build_entries(&message).unwrap().children.is_empty(), "{path:?}");
            println!("{path:?}: {:?}", read_frame(message.frame));
        }
    }
}
