use std::sync::Arc;

use kairn_platform::MemoryFileSystem;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::fix::{
    codec::{encode_message, measure_frame},
    report::tests::mutate_fields,
    store::{Answer, Store},
};

const LOGON: &str = "A|34=1|98=0|108=30";
const RESET: &str = "A|34=1|98=0|108=30|141=Y";
const NO_OUTPUT: [&str; 0] = [];

/// A session with its store. Messages are written as their type and fields, without CompIDs and times.
struct Harness {
    file_system: MemoryFileSystem,
    store: Store,
    session: Session,
}

fn encode_inbound(fields: &str) -> Vec<u8> {
    encode_message(format!("35={fields}|49=DESK|56=KAIRN|52=20270108-09:30:00.123456"))
}

impl Harness {
    fn open(file_system: MemoryFileSystem) -> Self {
        let store = Store::open(Arc::new(file_system.clone()), "/session".into()).unwrap();
        let (comp_ids, time) =
            (("KAIRN".into(), "DESK".into()), Time { unix_ms: 0, monotonic_ms: 0 });
        let session =
            Session::new(comp_ids, store.get_state().clone(), store.get_unanswered().len(), time);
        Self { file_system, store, session }
    }

    /// Logs on, and answers `report_count` reports. Both next numbers are then `report_count` + 2.
    fn with_reports(report_count: u64) -> Self {
        let mut harness = Self::open(MemoryFileSystem::new(0));
        assert_eq!(harness.connect_peer(LOGON), [LOGON]);
        for number in 2..report_count + 2 {
            harness.send_message(&format!("AE|34={number}|571=R{number}"));
            assert_eq!(harness.answer_reports(), [format!("AR|34={number}|571=R{number}")]);
        }
        harness
    }

    fn restart_process(&mut self) {
        *self = Self::open(self.file_system.cut_power());
    }

    fn store_commit(&mut self) {
        if let Some(commit) = self.session.take_commit() {
            self.store.append_commit(commit).unwrap();
            self.store.get_file().sync_data().unwrap();
        }
    }

    /// Serves reads of the store up to a backlog of 1,000 messages, and returns the output.
    fn collect_output(&mut self) -> Vec<String> {
        self.store_commit();
        let mut read_count = 0;
        while read_count < 1000
            && let Some(index) = self.session.get_read_index()
        {
            let messages = self.store.read_messages(index).unwrap();
            read_count += messages.len();
            self.session.handle_stored_messages(messages);
            self.store_commit();
        }
        let (mut output, mut messages) = (Bytes::from(self.session.take_output()), Vec::new());
        while let Some(length) = measure_frame(&output).unwrap() {
            let frame = output.split_to(length);
            let message = Message::parse(&frame);
            assert_eq!(message.has_flag(43), message.find_value(122).is_some());
            assert_eq!(message.defect, None);
            let fields = (message.fields[3..].iter())
                .filter(|field| ![49, 56, 52, 122].contains(&field.tag))
                .map(|field| format!("|{}={}", field.tag, field.value.escape_ascii()));
            messages
                .push(message.get_type().escape_ascii().to_string() + &fields.collect::<String>());
        }
        messages
    }

    fn connect_peer(&mut self, logon: &str) -> Vec<String> {
        self.session.handle_disconnection();
        self.session.handle_connection(&Message::parse(&encode_inbound(logon)));
        self.collect_output()
    }

    fn send_message(&mut self, fields: &str) -> Vec<String> {
        self.session.handle_message(&Message::parse(&encode_inbound(fields)));
        self.collect_output()
    }

    fn answer_reports(&mut self) -> Vec<String> {
        for frame in self.store.get_unanswered() {
            let mut body = FieldWriter::default();
            body.push_optional(571, Message::parse(frame).find_value(571));
            self.session.send_answer(Answer { message_type: "AR".into(), body: body.0.into() });
        }
        self.collect_output()
    }

    fn advance_time(&mut self, duration_ms: u64, is_reading: bool) -> Vec<String> {
        let time_ms = self.session.time.monotonic_ms + duration_ms;
        self.session.set_time(Time { unix_ms: time_ms, monotonic_ms: time_ms });
        self.session.handle_timer(is_reading);
        self.collect_output()
    }
}

#[test]
fn reset_at_logon_is_answered_with_number_1_and_both_sides_continue_at_2() {
    let mut harness = Harness::with_reports(0);
    assert_eq!(harness.advance_time(30_000, true), ["0|34=2"]);
    harness.session.handle_disconnection();
    assert_eq!(harness.advance_time(30_000, true), NO_OUTPUT);
    assert_eq!(harness.connect_peer(RESET), [RESET]);
    assert_eq!(harness.send_message("1|34=2|112=X"), ["0|34=2|112=X"]);
    assert_eq!(harness.send_message(RESET), [RESET]);
    harness.restart_process();
    assert_eq!(harness.connect_peer("A|34=2|98=0|108=30"), ["A|34=2|98=0|108=30"]);
}

#[test]
fn invalid_logon_resets_nothing() {
    for (logon, expected) in [
        ("A|34=2|98=0|108=30|141=Y", "ResetSeqNumFlag"),
        ("A|34=1|98=1|108=30|141=Y", "EncryptMethod"),
        ("A|34=1|98=0|141=Y", "tag 108 is missing"),
        ("A|34=1|98=0|108=30|141=Y|464=Y", "TestMessageIndicator"),
        (LOGON, "expecting 4 but received 1"),
    ] {
        let mut harness = Harness::with_reports(2);
        let output = harness.connect_peer(logon).concat();
        assert!(output.starts_with("5|34=4|") && output.contains(expected), "{output}");
        assert!(harness.session.is_closing());
        assert_eq!(harness.connect_peer("A|34=4|98=0|108=30"), ["A|34=5|98=0|108=30"]);
    }
}

#[test]
fn unconfirmed_and_outstanding_answers_survive_resets_and_restarts() {
    let mut harness = Harness::with_reports(1);
    assert_eq!(harness.advance_time(1000, true), ["1|34=3|112=CONFIRM-3"]);
    harness.send_message("AE|34=3|571=R3");
    harness.answer_reports();
    harness.send_message("0|34=4|112=CONFIRM-3");
    harness.send_message("AE|34=5|571=R5");
    harness.restart_process();
    assert_eq!(harness.connect_peer(RESET), [RESET, "AR|34=2|97=Y|571=R3"]);
    assert_eq!(harness.answer_reports(), ["AR|34=3|571=R5"]);
    let replays = [RESET, "AR|34=2|97=Y|571=R3", "AR|34=3|97=Y|571=R5"];
    assert_eq!(harness.connect_peer(RESET), replays);
    assert_eq!(harness.advance_time(1000, true), ["1|34=4|112=CONFIRM-11"]);
    harness.send_message("0|34=2|112=CONFIRM-11");
    assert_eq!(harness.advance_time(1000, true), NO_OUTPUT);
    assert_eq!(harness.connect_peer(RESET), [RESET]);
}

#[test]
fn heartbeat_of_a_peer_with_a_gap_confirms_nothing() {
    let mut harness = Harness::with_reports(1);
    harness.advance_time(1000, true);
    harness.send_message("2|34=3|7=2|16=0");
    harness.send_message("0|34=4|112=CONFIRM-3");
    assert_eq!(harness.connect_peer(RESET), [RESET, "AR|34=2|97=Y|571=R2"]);
}

#[test]
fn low_number_is_ignored_with_poss_dup_and_ends_the_session_without() {
    let mut harness = Harness::with_reports(1);
    assert_eq!(harness.send_message("AE|34=2|43=Y|122=20270108-09:00:00|571=R2"), NO_OUTPUT);
    assert_eq!(harness.send_message("AE|34=3|43=Y|122=20270108-09:00:00|571=R3"), NO_OUTPUT);
    assert_eq!(harness.answer_reports(), ["AR|34=3|571=R3"]);
    for _ in 0..2 {
        assert_eq!(harness.send_message("4|34=4|43=Y|123=Y|36=9"), NO_OUTPUT);
    }
    let logout = "5|34=4|58=MsgSeqNum too low, expecting 9 but received 8";
    assert_eq!(harness.send_message("AE|34=8|571=R8"), [logout]);
    assert!(harness.store.get_unanswered().is_empty());
}

#[test]
fn gap_fills_replace_session_messages_and_end_within_the_range() {
    let mut harness = Harness::with_reports(1);
    (3..6).for_each(|number| _ = harness.send_message(&format!("1|34={number}|112=X")));
    let expected = ["4|34=1|43=Y|123=Y|36=2", "AR|34=2|43=Y|571=R2", "4|34=3|43=Y|123=Y|36=5"];
    assert_eq!(harness.send_message("2|34=6|7=1|16=4"), expected);
    assert_eq!(harness.send_message("2|34=7|7=5|16=999999"), ["4|34=5|43=Y|123=Y|36=6"]);
    assert!(harness.send_message("2|34=8|7=6|16=0")[0].starts_with("3|34=6|45=8|371=7|"));
}

#[test]
fn large_resend_is_streamed_before_new_messages_and_stops_at_a_disconnection() {
    let mut harness = Harness::with_reports(2500);
    let mut output = harness.send_message("2|34=2502|7=2|16=0");
    assert_eq!(output.len(), 1000);
    output.extend(harness.send_message("1|34=2503|112=X"));
    output.extend(harness.collect_output());
    let resent = (2..2502).map(|number| format!("AR|34={number}|43=Y|571=R{number}"));
    assert_eq!(output, Vec::from_iter(resent.chain(["0|34=2502|112=X".to_owned()])));
    harness.send_message("2|34=2504|7=2|16=0");
    assert_eq!(harness.connect_peer("A|34=2505|98=0|108=30"), ["A|34=2503|98=0|108=30"]);
}

#[test]
fn both_sides_can_request_a_resend() {
    let mut harness = Harness::with_reports(1);
    let expected = ["A|34=3|98=0|108=30", "2|34=4|7=3|16=0"];
    assert_eq!(harness.connect_peer("A|34=5|98=0|108=30"), expected);
    let expected = ["AR|34=2|43=Y|571=R2", "4|34=3|43=Y|123=Y|36=5"];
    assert_eq!(harness.send_message("2|34=6|7=2|16=0"), expected);
    let expected = ["A|34=5|98=0|108=30", "2|34=6|7=3|16=0"];
    assert_eq!(harness.connect_peer("A|34=7|98=0|108=30"), expected);
    assert_eq!(harness.send_message("AE|34=8|571=R8"), NO_OUTPUT);
    harness.send_message("4|34=3|43=Y|123=Y|36=8");
    assert_eq!(harness.advance_time(5000, true), ["2|34=7|7=8|16=0"]);
    harness.send_message("AE|34=8|43=Y|571=R8");
    assert_eq!(harness.answer_reports(), ["AR|34=8|571=R8"]);
}

#[test]
fn logout_is_confirmed_after_the_gap_before_it_is_filled_and_answered() {
    let mut harness = Harness::with_reports(0);
    assert_eq!(harness.send_message("5|34=3"), ["2|34=2|7=2|16=0"]);
    assert_eq!(harness.send_message("AE|34=2|43=Y|571=R2"), NO_OUTPUT);
    assert_eq!(harness.send_message("4|34=3|43=Y|123=Y|36=4"), NO_OUTPUT);
    assert_eq!(harness.answer_reports(), ["AR|34=3|571=R2", "5|34=4"]);
}

#[test]
fn gap_that_outlasts_a_logout_is_requested_at_the_next_logon() {
    let mut harness = Harness::with_reports(0);
    harness.send_message("5|34=3");
    assert_eq!(harness.advance_time(10_000, true), ["2|34=3|7=2|16=0", "5|34=4"]);
    harness.restart_process();
    assert_eq!(harness.connect_peer("A|34=4|98=0|108=30")[1], "2|34=6|7=2|16=0");
}

#[test]
fn sequence_reset_never_lowers_the_expected_number() {
    let mut harness = Harness::with_reports(1);
    assert_eq!(harness.send_message("4|34=1|36=10"), NO_OUTPUT);
    assert!(harness.send_message("4|34=1|36=9")[0].starts_with("3|34=3|45=1|371=36|"));
    assert_eq!(harness.store.get_state().next_inbound_number, 10);
}

#[test]
fn silent_peer_is_logged_out_unless_the_connector_is_not_reading() {
    let mut harness = Harness::with_reports(0);
    assert_eq!(harness.advance_time(100_000, false), ["0|34=2"]);
    assert_eq!(harness.advance_time(36_000, true), ["1|34=3|112=CONFIRM-3"]);
    assert!(harness.advance_time(36_000, true)[0].starts_with("5|34=4|"));
}

#[test]
fn wrong_comp_id_ends_the_session_and_sub_ids_are_reversed() {
    let mut harness = Harness::with_reports(0);
    let expected = "A|34=2|57=BONDS|98=0|108=30";
    assert_eq!(harness.connect_peer("A|34=2|50=BONDS|98=0|108=30"), [expected]);
    assert!(harness.send_message("AE|34=3|49=OTHER|571=R3")[0].contains("CompID problem"));
    assert!(harness.store.get_unanswered().is_empty());
}

#[test]
fn random_input_never_makes_the_session_reuse_a_number() {
    const TEMPLATES: [&str; 8] = [
        "AE|571=R",
        "AE|571=R",
        "0",
        "1|112=X",
        "2|7=1|16=0",
        "4|123=Y|36=20",
        "5",
        "A|98=0|108=1",
    ];
    for seed in 0..200 {
        let (mut random, mut harness) = (ChaCha8Rng::seed_from_u64(seed), Harness::with_reports(0));
        let mut last_number = 1;
        for _ in 0..100 {
            let number =
                harness.store.get_state().next_inbound_number + random.random_range(0..6) / 5;
            let logon = format!("A|34={number}|98=0|108=1");
            let output = match random.random_range(0..12) {
                _ if harness.session.is_closing() => harness.connect_peer(&logon),
                0 => harness.answer_reports(),
                1 => harness.advance_time(random.random_range(0..3000), true),
                2 => {
                    harness.restart_process();
                    harness.connect_peer(&logon)
                }
                _ => {
                    let fields = format!("{}|34={number}", TEMPLATES.choose(&mut random).unwrap());
                    harness.send_message(&String::from_utf8_lossy(&mutate_fields(
                        &fields,
                        &mut random,
                    )))
                }
            };
            for message in output.iter().filter(|message| !message.contains("|43=Y")) {
                let number: u64 = message.split('|').nth(1).unwrap()[3..].parse().unwrap();
                assert!(number > last_number || message.ends_with("|141=Y"), "{seed}: {message}");
                last_number = number;
            }
        }
    }
}
