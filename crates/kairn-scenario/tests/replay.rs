//! The contract of the scenario and result files, through `replay`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use kairn_protocol::{MemberId, Rules};
use kairn_scenario::{ReplayError, ReplayOptions, TradeTotals, replay_rows, replay_scenario};
use kairn_testkit::{Workload, WorkloadKind, WorkloadSpec};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use tempfile::TempDir;

const MAX: u64 = i64::MAX as u64;
/// Rows use these short names, which stand for valid BICs and an ISIN.
const NAMES: [(&str, &str); 4] =
    [("$A", "AAAADEFF"), ("$B", "BBBBDEFF"), ("$C", "CCCCDEFF"), ("$X", "DE0001102580")];

const RULES_5: Rules = Rules::new(5);
const RULES_6: Rules = Rules::new(6);
const OPTIONS: ReplayOptions = ReplayOptions {
    rules: Rules::NEWEST,
    is_readmission_enabled: true,
    writes_only_batches: false,
};

/// A scenario directory, with its results in a subdirectory.
struct Fixture(TempDir, Rules);

impl Fixture {
    fn new() -> Self {
        Self::with_rules(Rules::NEWEST)
    }

    /// Members A and B answer funding calls, and C does not. Batches last one second.
    fn with_rules(rules: Rules) -> Self {
        let fixture = Self(tempfile::tempdir().unwrap(), rules);
        fixture.write_file(
            "scenario.toml",
            "batch_interval_ms = 1000\ndrain_batches = 1\nnew_key = 1",
        );
        fixture.write_file("members.csv", "member,batch_cash_limit\n$A,60\n$B,0\n$C,");
        fixture.write_file("instruments.csv", "isin\n$X");
        fixture.write_balances("$A,EUR,100\n$B,$X,100\n$C,EUR,100\n$C,$X,0");
        fixture.write_trades("");
        fixture
    }

    fn write_file(&self, name: &str, text: &str) {
        let text =
            NAMES.iter().fold(text.to_owned(), |text, (short, full)| text.replace(short, full));
        fs::write(self.0.path().join(name), text).unwrap();
    }

    fn write_balances(&self, rows: &str) {
        self.write_file("balances.csv", &format!("member,asset,amount\n{rows}"));
    }

    fn write_trades(&self, rows: &str) {
        let header = "time_ms,trade_id,submitter,buyer,seller,isin,quantity,amount";
        self.write_file("trades.csv", &format!("{header}\n{rows}"));
    }

    fn write_events(&self, rows: &str) {
        self.write_file("events.csv", &format!("time_ms,action,member,asset,amount\n{rows}"));
    }

    /// Each row has one more field, for `column`.
    fn write_trades_with(&self, column: &str, rows: &str) {
        let header = "time_ms,trade_id,submitter,buyer,seller,isin,quantity,amount";
        self.write_file("trades.csv", &format!("{header},{column}\n{rows}"));
    }

    fn write_instructions(&self, rows: &str) {
        let header = "time_ms,action,member,trade_id,asset,amount";
        let rows = Vec::from_iter(rows.lines().map(|row| format!("{row},,")));
        self.write_file("events.csv", &format!("{header}\n{}", rows.join("\n")));
    }

    fn get_output_directory(&self) -> PathBuf {
        self.0.path().join("results")
    }

    fn replay(&self, is_readmission_enabled: bool) -> Result<TradeTotals, ReplayError> {
        replay_scenario(
            self.0.path(),
            &self.get_output_directory(),
            ReplayOptions { rules: self.1, is_readmission_enabled, ..OPTIONS },
            &mut |_| {},
        )
    }

    /// Returns the rows of a result file, with short names.
    fn read_rows(&self, name: &str) -> Vec<String> {
        let text = fs::read_to_string(self.get_output_directory().join(name)).unwrap();
        let text = NAMES.iter().fold(text, |text, (short, full)| text.replace(full, short));
        text.lines().skip(1).map(str::to_owned).collect()
    }
}

/// Runs each function as one test for each version of the rules.
macro_rules! test_under_both_rules {
    ($($name:ident,)*) => {
        $(mod $name {
            #[test]
            fn rules_5() {
                super::$name(super::RULES_5);
            }

            #[test]
            fn rules_6() {
                super::$name(super::RULES_6);
            }
        })*
    };
}

test_under_both_rules! {
    first_row_wins_and_invalid_rows_are_rejected_alone,
    first_row_of_each_pair_wins_when_pairs_share_an_id,
    batch_authorisation_is_drawn_before_the_standing_cap,
    unfunded_trade_rolls_and_readmission_saves_the_other,
    matched_trade_waits_for_its_second_row,
    instructions_apply_in_time_order_with_the_rows_of_their_id,
    instruction_finds_its_members_trade_when_pairs_share_an_id,
    net_positions_may_exceed_64_bits,
    example_scenario_settles_after_the_dealer_resumes,
    every_run_writes_the_same_bytes,
    mutated_scenario_is_replayed_or_refused_as_input,
    second_rows_keep_their_order_with_other_rows_of_their_id,
    waiting_trade_leaves_the_positions_while_it_is_held_or_cancelled,
}

fn first_row_wins_and_invalid_rows_are_rejected_alone(rules: Rules) {
    let fixture = Fixture::with_rules(rules);
    fixture.write_trades(
        "0,a,$B,$A,$B,$X,1,1\n0,a,$A,$A,$B,$X,1,2\n0,a,$A,$A,$B,$X,1,1\n0,A,$A,$A,$B,$X,1,1\n\
         1,b,$A,$A,$B,$X,0,1\n1,b,$A,$A,$B,$X,1,0\n1,b,$A,$A,$A,$X,1,1\n1,b,$C,$A,$B,$X,1,1\n\
         1,b,$A,$A,$B,EUR,1,1\n1,b,ZZ,ZZ,$B,$X,1,1\n1,,$A,$A,$B,$X,1,1\n999,b,$A,$A,$B,$X,1,1\n\
         1000,\" =c,\"\"d \",$A,$A,$B,$X,1,1\n1000,a,$B,$A,$B,$X,1,1",
    );
    assert_eq!(fixture.replay(true).unwrap(), TradeTotals::new(4, 0, 0));
    let expected_prefixes = [
        "a,$B,accepted,1,",
        "a,$A,rejected,,trade_id was already accepted",
        "a,$A,duplicate,1,",
        "A,$A,accepted,1,",
        "b,$A,rejected,,quantity",
        "b,$A,rejected,,amount",
        "b,$A,rejected,,the buyer and the seller are the same",
        "b,$C,rejected,,the submitter is neither",
        "b,$A,rejected,,the ISIN",
        "b,ZZ,rejected,,\"the buyer, seller or submitter",
        ",$A,rejected,,trade_id must",
        "b,$A,accepted,1,",
        "\" =c,\"\"d \",$A,accepted,2,",
        "a,$B,duplicate,1,",
    ];
    let acks = fixture.read_rows("acks.csv");
    assert_eq!(acks.len(), expected_prefixes.len());
    for (ack, prefix) in acks.iter().zip(expected_prefixes) {
        assert!(ack.starts_with(prefix), "{ack} does not start with {prefix}");
    }
    assert_eq!(fixture.read_rows("outcomes.csv")[3], "\" =c,\"\"d \",settled,2");
    assert_eq!(fixture.read_rows("batches.csv").len(), 3);
}

fn first_row_of_each_pair_wins_when_pairs_share_an_id(rules: Rules) {
    let fixture = Fixture::with_rules(rules);
    fixture.write_file("members.csv", "member,batch_cash_limit\n$A,60\n$B,0\n$C,\nDDDDDEFF,");
    fixture.write_trades(
        "0,a,$A,$A,$B,$X,1,1\n0,a,DDDDDEFF,$C,DDDDDEFF,$X,1,1\n0,a,$C,$C,DDDDDEFF,$X,1,2\n\
         1000,a,$C,$C,DDDDDEFF,$X,1,1",
    );
    assert_eq!(fixture.replay(true).unwrap(), TradeTotals::new(1, 1, 0));
    let acks = fixture.read_rows("acks.csv");
    let statuses: Vec<_> = acks.iter().map(|ack| ack.split(',').nth(2).unwrap()).collect();
    assert_eq!(statuses, ["accepted", "accepted", "rejected", "duplicate"]);
}

fn batch_authorisation_is_drawn_before_the_standing_cap(rules: Rules) {
    let fixture = Fixture::with_rules(rules);
    fixture.write_trades("0,a,$A,$A,$B,$X,5,70");
    fixture.write_events(&format!(
        "0,authorise,$A,EUR,25\n1000,revoke,$A,EUR,\n1000,withdraw,$A,EUR,31\n\
         1000,withdraw,$A,EUR,30\n1000,deposit,$A,EUR,{MAX}\n1000,deposit,$C,$X,2\n1000,stop_funding,$B,,0"
    ));
    fixture.replay(true).unwrap();
    let expected = [
        "1,authorise,$A,EUR,25,",
        "2,authorise_batch,$A,EUR,60,1",
        "3,authorise_batch,$B,EUR,0,1",
        "4,settle,,,,1",
        "5,revoke,$A,EUR,15,",
        "6,withdraw,$A,EUR,30,",
        "7,deposit,$C,$X,2,",
        "8,authorise_batch,$A,EUR,60,2",
        "9,settle,,,,2",
        "10,authorise_batch,$A,EUR,60,3",
        "11,settle,,,,3",
    ];
    assert_eq!(fixture.read_rows("account_events.csv"), expected);
    assert_eq!(fixture.read_rows("transfers.csv"), ["1,EUR,$A,$B,70", "1,$X,$B,$A,5"]);
    let expected = ["$A,$X,5", "$B,EUR,70", "$B,$X,95", "$C,EUR,100", "$C,$X,2"];
    assert_eq!(fixture.read_rows("balances.csv"), expected);
}

fn unfunded_trade_rolls_and_readmission_saves_the_other(rules: Rules) {
    let fixture = Fixture::with_rules(rules);
    fixture.write_trades("0,small,$A,$A,$B,$X,1,10\n0,large,$A,$A,$B,$X,2,500");
    assert_eq!(fixture.replay(true).unwrap(), TradeTotals::new(1, 1, 0));
    assert_eq!(fixture.read_rows("outcomes.csv"), ["small,settled,1", "large,pending,"]);
    assert_eq!(fixture.read_rows("exclusions.csv"), ["1,$A,1,EUR,450", "2,$A,1,EUR,440"]);
    let expected = ["2,$A,EUR,-500", "2,$A,$X,2", "2,$B,EUR,500", "2,$B,$X,-2"];
    assert_eq!(fixture.read_rows("positions.csv")[4..], expected);
    assert_eq!(fixture.replay(false).unwrap().settled, 0);
}

fn matched_trade_waits_for_its_second_row(rules: Rules) {
    let fixture = Fixture::with_rules(rules);
    let settings = "batch_interval_ms = 1000\ndrain_batches = 1\nagreements = \"matched\"";
    fixture.write_file("scenario.toml", settings);
    fixture.write_trades(
        "0,prompt,$A,$A,$B,$X,1,1\n1,late,$A,$A,$B,$X,2,2\n2,never,$A,$A,$B,$X,4,4\n\
         3,alone,$A,$A,$B,$X,8,8\n4,both,$A,$A,$B,$X,16,16\n5,both,$B,$A,$B,$X,16,16\n\
         999,prompt,$B,$A,$B,$X,1,1\n2000,late,$B,$A,$B,$X,2,2",
    );
    // A submitter can cancel alone only before the match.
    fixture.write_instructions("6,cancel,$A,alone\n6,cancel,$A,both");
    assert_eq!(fixture.replay(true).unwrap(), TradeTotals::new(3, 1, 1));
    let expected = [
        "prompt,settled,1",
        "both,settled,1",
        "alone,cancelled,2",
        "late,settled,3",
        "never,pending,",
    ];
    assert_eq!(fixture.read_rows("outcomes.csv"), expected);
    assert_eq!(fixture.read_rows("acks.csv")[7], "late,$B,duplicate,1,");
    // Under rules 5, an unmatched trade counts in the positions of the batch that accepted it.
    let mut positions = fixture.read_rows("positions.csv");
    positions.retain(|row| row.contains("$A,$X"));
    let first_position = if rules == RULES_5 { "1,$A,$X,31" } else { "1,$A,$X,17" };
    assert_eq!(positions, [first_position, "3,$A,$X,2"]);
}

fn second_rows_keep_their_order_with_other_rows_of_their_id(rules: Rules) {
    let fixture = Fixture::with_rules(rules);
    let settings = "batch_interval_ms = 1000\ndrain_batches = 1\nagreements = \"matched\"";
    fixture.write_file("scenario.toml", settings);
    // Under rules 6, each row at 100 ms is a match by number, or falls back to its terms.
    fixture.write_trades(
        "0,a,$A,$A,$B,$X,1,1\n0,b,$A,$A,$B,$X,2,2\n0,c,$A,$A,$B,$X,4,4\n0,d,$A,$A,$B,$X,8,8\n\
         1,b,$A,$A,$B,$X,2,3\n100,a,$B,$A,$B,$X,1,1\n100,b,$B,$A,$B,$X,2,3\n\
         100,c,$B,$A,$B,$X,4,4\n100,d,$B,$A,$B,$X,8,8\n101,a,$B,$A,$B,$X,1,1\n\
         101,b,$B,$A,$B,$X,2,2",
    );
    fixture.write_instructions("0,cancel,$A,c\n101,cancel,$A,d");
    assert_eq!(fixture.replay(true).unwrap(), TradeTotals::new(3, 0, 0));
    let acks = fixture.read_rows("acks.csv");
    let statuses: Vec<_> = acks.iter().map(|ack| ack.split(',').nth(2).unwrap()).collect();
    let expected = "accepted accepted rejected accepted rejected \
        duplicate rejected rejected duplicate duplicate duplicate";
    assert_eq!(statuses.join(" "), expected);
    assert_eq!(fixture.read_rows("transfers.csv"), ["1,EUR,$A,$B,11", "1,$X,$B,$A,11"]);
}

fn waiting_trade_leaves_the_positions_while_it_is_held_or_cancelled(rules: Rules) {
    let fixture = Fixture::with_rules(rules);
    fixture.write_trades(
        "0,stays,$A,$A,$B,$X,1,500\n0,held,$A,$A,$B,$X,2,500\n0,cancelled,$A,$A,$B,$X,4,500\n\
         0,brief,$C,$C,$B,$X,8,500",
    );
    fixture.write_instructions(
        "1000,hold,$B,held\n1000,cancel,$A,cancelled\n1000,hold,$B,brief\n1001,release,$B,brief\n\
         2000,cancel,$B,cancelled\n3000,release,$B,held",
    );
    assert_eq!(fixture.replay(true).unwrap(), TradeTotals::new(0, 3, 1));
    let mut positions = fixture.read_rows("positions.csv");
    positions.retain(|row| row.contains("$B,$X"));
    let expected = ["1,$B,$X,-15", "2,$B,$X,-13", "3,$B,$X,-9", "4,$B,$X,-11", "5,$B,$X,-11"];
    assert_eq!(positions, expected);
    let batches = fixture.read_rows("batches.csv");
    let counts = batches.iter().map(|row| row.split(',').take(4).collect::<Vec<_>>().join(","));
    assert_eq!(Vec::from_iter(counts), ["1,4,2,2", "2,3,2,2", "3,2,2,2", "4,3,2,2", "5,3,2,2"]);
}

#[test]
fn rules_without_a_replay_are_refused() {
    for version in [0, 4, 7] {
        let error = Fixture::with_rules(Rules::new(version)).replay(true).unwrap_err();
        let expected = format!("cannot replay rules {version}: expected a version from 5 to 6");
        assert_eq!(error.to_string(), expected);
    }
}

#[test]
fn market_has_the_same_files_on_every_run_and_the_acks_of_rules_5() {
    let spec = WorkloadSpec {
        rate: 12_000,
        batch_count: 4,
        member_count: 20,
        instrument_count: 200,
        batch_interval_ms: 1000,
        ..WorkloadSpec::new(WorkloadKind::Market)
    };
    let replay_and_read = |rules| {
        let (scenario, rows) = Workload::new(spec.clone()).unwrap().to_scenario().unwrap();
        let rows = rows.take_while(|row| row.get_time_ms() < 8000).map(Ok);
        let (fixture, options) = (Fixture::new(), ReplayOptions { rules, ..OPTIONS });
        let output_directory = fixture.get_output_directory();
        let totals = replay_rows(&scenario, rows, &output_directory, options, &mut |_| {}).unwrap();
        assert!(totals.settled > 30_000 && totals.pending > 0, "{totals:?}");
        ["acks", "outcomes", "positions", "transfers", "balances", "exclusions"]
            .map(|name| fixture.read_rows(&format!("{name}.csv")))
    };
    let files = replay_and_read(RULES_6);
    assert!(files == replay_and_read(RULES_6));
    assert!(files[0] == replay_and_read(RULES_5)[0]);
}

fn instructions_apply_in_time_order_with_the_rows_of_their_id(rules: Rules) {
    let fixture = Fixture::with_rules(rules);
    let rows = [
        (10, "held", ""),
        (10, "early", ""),
        (10, "column", "true"),
        (10, "both", ""),
        (10, "one", ""),
        (10, "withdrawn", ""),
        (10, "stranger", "0"),
        (10, "lifted", "yes"),
        (10, "kept", "1"),
    ];
    let rows = rows.map(|(time_ms, id, hold)| format!("{time_ms},{id},$A,$A,$B,$X,1,1,{hold}"));
    fixture.write_trades_with("hold", &rows.join("\n"));
    fixture.write_instructions(
        "0,hold,$B,early\n10,cancel,$A,withdrawn\n10,release,$A,kept\n11,hold,$B,held\n\
         11,cancel,$A,both\n11,cancel,$B,both\n11,cancel,$B,one\n11,hold,$C,stranger\n\
         11,release,$A,lifted\n1000,release,$A,held\n1000,release,$B,early\n1000,hold,$A,one\n\
         2000,release,$B,held\n3000,release,$A,column",
    );
    assert_eq!(fixture.replay(true).unwrap(), TradeTotals::new(6, 1, 1));
    let mut outcomes = fixture.read_rows("outcomes.csv");
    outcomes.sort();
    let expected = [
        "both,cancelled,2",
        "column,settled,4",
        "early,settled,2",
        "held,settled,3",
        "kept,pending,",
        "lifted,settled,1",
        "one,settled,1",
        "stranger,settled,1",
    ];
    assert_eq!(outcomes, expected);
    assert!(fixture.read_rows("acks.csv")[5].starts_with("withdrawn,$A,rejected,,"));
    assert_eq!(fixture.read_rows("batches.csv").len(), 5);
}

fn instruction_finds_its_members_trade_when_pairs_share_an_id(rules: Rules) {
    let fixture = Fixture::with_rules(rules);
    fixture.write_file("members.csv", "member,batch_cash_limit\n$A,60\n$B,0\n$C,60\nDDDDDEFF,0");
    fixture.write_balances("$A,EUR,9\n$B,$X,9\n$C,EUR,9\nDDDDDEFF,$X,9");
    fixture.write_trades("0,a,$A,$A,$B,$X,1,1\n0,a,$C,$C,DDDDDEFF,$X,2,2");
    fixture.write_instructions("1,hold,DDDDDEFF,a");
    assert_eq!(fixture.replay(true).unwrap(), TradeTotals::new(1, 1, 0));
    assert_eq!(fixture.read_rows("transfers.csv"), ["1,EUR,$A,$B,1", "1,$X,$B,$A,1"]);
}

fn net_positions_may_exceed_64_bits(rules: Rules) {
    let fixture = Fixture::with_rules(rules);
    fixture
        .write_trades(&["a", "b", "c"].map(|id| format!("0,{id},$A,$A,$B,$X,1,{MAX}\n")).concat());
    assert_eq!(fixture.replay(true).unwrap().pending, 3);
    assert_eq!(fixture.read_rows("positions.csv")[0], format!("1,$A,EUR,-{}", 3 * u128::from(MAX)));
}

const DATED_COLUMNS: &str = "settlement_date,kind,after,allows_partial";

#[test]
fn dated_trades_wait_for_the_opening_and_a_successor_for_its_predecessor() {
    let fixture = Fixture::new();
    fixture.write_file(
        "scenario.toml",
        "batch_interval_ms = 1000\ntrade_date = 2027-01-08\ncutoff_ms = 1500\nopening_ms = 3500",
    );
    fixture.write_file("members.csv", "member,batch_cash_limit\n$A,60\n$B,60\n$C,");
    fixture.write_trades_with(
        DATED_COLUMNS,
        "0,early,$A,$A,$B,$X,1,1,,,first,
         0,first,$B,$A,$B,$X,10,20,2027-01-08,,,
         0,second,$A,$B,$A,$X,10,19,,,first,
         0,dated,$A,$A,$B,$X,1,2,2027-01-09,,,
         0,later,$A,$A,$B,$X,1,2,2027-01-10,,,
         0,past,$A,$A,$B,$X,1,2,2027-01-07,,,
         0,gift,$B,$A,$B,$X,5,,,free,,
         0,theft,$A,$A,$B,$X,5,0,,free,,
         0,priced,$B,$A,$B,$X,5,1,,free,,
         0,short,$A,$A,$C,$X,5,1,,,,
         2000,margin,$A,$A,$B,,,7,,payment,,
         3000,margin,$B,$A,$B,,,7,,payment,,true",
    );
    assert_eq!(fixture.replay(true).unwrap(), TradeTotals::new(5, 3, 0));
    let rejected = fixture.read_rows("acks.csv").into_iter().filter(|it| it.contains("rejected"));
    let rejected = Vec::from_iter(rejected.map(|row| row.split(',').next().unwrap().to_owned()));
    assert_eq!(rejected, ["early", "past", "priced", "margin"]);
    let expected = "first,settled,1 gift,settled,1 second,settled,2 dated,settled,4 margin,settled,4 \
                    later,pending, theft,pending, short,pending,";
    assert_eq!(sort_rows(fixture.read_rows("outcomes.csv")), sort_rows(expected.split(' ')));
    assert!(!fixture.read_rows("positions.csv").iter().any(|row| row.starts_with("3,")));
    let expected = ["$A,EUR,90", "$A,$X,6", "$B,EUR,10", "$B,$X,94", "$C,EUR,100"];
    assert_eq!(fixture.read_rows("balances.csv"), expected);
}

fn sort_rows(rows: impl IntoIterator<Item = impl Into<String>>) -> Vec<String> {
    let mut rows = Vec::from_iter(rows.into_iter().map(Into::into));
    rows.sort();
    rows
}

#[test]
fn without_a_calendar_a_date_is_due_from_its_midnight() {
    let fixture = Fixture::new();
    fixture.write_file("scenario.toml", "batch_interval_ms = 36000000\ntrade_date = '2027-01-08'");
    fixture.write_trades_with("settlement_date", "0,a,$A,$A,$B,$X,1,2,2027-01-09");
    fixture.replay(true).unwrap();
    assert_eq!(fixture.read_rows("outcomes.csv"), ["a,settled,3"]);
}

#[test]
fn children_have_rows_of_their_own_and_follow_instructions_for_their_parent() {
    let fixture = Fixture::new();
    fixture.write_trades_with(
        DATED_COLUMNS,
        "0,big,$A,$A,$B,$X,150,50,,,,true\n0,whole,$A,$A,$B,$X,150,5,,,,\n0,back,$B,$B,$A,$X,1,0,,free,big,",
    );
    fixture.write_file(
        "events.csv",
        "time_ms,action,member,asset,amount,trade_id
         1000,split,$A,,10,big
         1000,split,$B,,10,whole
         1000,split,$B,,80,big
         2000,hold,$A,,,big
         3000,split,$B,,20,big·2
         3000,release,$A,,,big·3
         4000,cancel,$A,,,big
         4000,cancel,$B,,,big·4",
    );
    assert_eq!(fixture.replay(true).unwrap(), TradeTotals::new(2, 1, 2).add_splits(2));
    let expected = "big,split,2,,, big·1,settled,2,big,80,26 big·2,split,4,big,70,24 \
                    big·3,settled,4,big·2,20,6 big·4,cancelled,5,big·2,50,18 back,cancelled,5,,, whole,pending,,,,";
    assert_eq!(sort_rows(fixture.read_rows("outcomes.csv")), sort_rows(expected.split(' ')));
    let positions = fixture.read_rows("positions.csv");
    assert!(positions.contains(&"3,$B,$X,-150".to_owned()), "only `whole` waits: {positions:?}");

    let error = Fixture(fixture.0, RULES_5).replay(true).unwrap_err().to_string();
    assert!(
        error.contains("trade big has optional terms or a split, which rules 5 lack"),
        "{error}"
    );
}

#[test]
fn opening_workload_settles_its_dated_trades_in_one_batch() {
    let spec = WorkloadSpec::new(WorkloadKind::Opening);
    let spec = WorkloadSpec {
        rate: 50,
        member_count: 9,
        instrument_count: 200,
        opening_trades: 8000,
        ..spec
    };
    let (opening_batch, workload) =
        (spec.get_opening_batch() as usize, Workload::new(spec).unwrap());
    let (fixture, (scenario, rows)) = (Fixture::new(), workload.to_scenario().unwrap());
    let directory = fixture.0.path().join("opening");
    kairn_scenario::write_scenario(&directory, &scenario, rows).unwrap();
    let totals =
        replay_scenario(&directory, &fixture.get_output_directory(), OPTIONS, &mut |_| {}).unwrap();
    assert_eq!((totals.accepted, totals.pending), (11_000, workload.count_uncured_trades()));
    let rows = fixture.read_rows("batches.csv");
    let counts =
        Vec::from_iter(rows.iter().map(|it| it.split(',').nth(1).unwrap().parse::<u64>().unwrap()));
    assert!(counts[..opening_batch - 1].iter().all(|count| *count < 1500), "{counts:?}");
    assert!(counts[opening_batch - 1] > 8000, "{counts:?}");
}

#[test]
fn malformed_file_is_refused_with_its_name_line_and_cause() {
    type WriteDefect = fn(&Fixture);
    let cases: [(WriteDefect, &str); 25] = [
        (
            |it| {
                it.write_trades_with(
                    "settlement_date",
                    "0,a,$A,$A,$B,$X,1,1,\n0,b,$A,$A,$B,$X,1,1,2030-02-30",
                )
            },
            "trades.csv, line 3: settlement_date \"2030-02-30\" is not a date",
        ),
        (
            |it| it.write_trades_with("kind", "0,a,$A,$A,$B,$X,1,1,DVP\n0,b,$A,$A,$B,,,1,repo"),
            "trades.csv, line 3: kind \"repo\" is not dvp, free or payment",
        ),
        (
            |it| it.write_file("scenario.toml", "opening_ms = 5\ncutoff_ms = 6"),
            "scenario.toml, line 2: cutoff_ms must be from 1 to opening_ms",
        ),
        (
            |it| {
                it.write_trades_with(
                    "Allows Partial",
                    "0,a,$A,$A,$B,$X,1,1,false\n0,b,$A,$A,$B,$X,1,1,half",
                )
            },
            "trades.csv, line 3: allows_partial \"half\" is not true or false",
        ),
        (
            |it| it.write_trades_with("hold", "0,a,$A,$A,$B,$X,1,1,maybe"),
            "trades.csv, line 2: hold \"maybe\" is not true or false",
        ),
        (|it| it.write_instructions("0,split,$B,a"), "events.csv, line 2: amount is empty"),
        (
            |it| it.write_instructions("0,hold,$B,"),
            "events.csv, line 2: trade_id \"\" does not have",
        ),
        (
            |it| it.write_events("0,cancel,$B,,"),
            "line 2: action \"cancel\" needs a column trade_id",
        ),
        (|it| it.write_events("0,hold,$B,,5"), "line 2: amount \"5\" is not empty or 0"),
        (
            |it| it.write_file("scenario.toml", "agreements = \"mutual\""),
            "scenario.toml, line 1: unknown variant",
        ),
        (
            |it| it.write_file("members.csv", "$C,\nmember,batch_cash_limit\n$A,60\n$B,0"),
            "members.csv, line 1: a data row precedes the header",
        ),
        (
            |it| it.write_file("balances.csv", "$A,EUR,1\nmember,asset,amount"),
            "balances.csv, line 1: a data row precedes the header",
        ),
        (
            |it| {
                it.write_file(
                    "events.csv",
                    "5,stop_funding,$A,,\ntime_ms,action,member,asset,amount",
                )
            },
            "events.csv, line 1: a data row precedes the header",
        ),
        (
            |it| {
                let header = "time_ms,trade_id,submitter,buyer,seller,isin,quantity,amount";
                it.write_file("trades.csv", &format!("Trades\n5,a,x,x,y,z,1,1\n{header}"))
            },
            "trades.csv, line 2: a data row precedes the header",
        ),
        (
            |it| it.write_events("0,revoke,$A,EUR,5"),
            "events.csv, line 2: amount \"5\" is not empty",
        ),
        (|it| it.write_file("Events.csv", ""), "Events.csv: rename it events.csv"),
        (
            |it| it.write_trades("5,a,$A,$A,$B,$X,1,1\n4,b,$A,$A,$B,$X,1,1"),
            "trades.csv, line 3: time_ms \"4\" is below",
        ),
        (|it| it.write_trades("1800000000000,a,$A,$A,$B,$X,1,1"), "trades.csv, line 2: time_ms"),
        (|it| it.write_events("0,borrow,$A,EUR,1"), "events.csv, line 2: action \"borrow\""),
        (|it| it.write_balances("$A,USD,1"), "balances.csv, line 2: asset \"USD\" is neither"),
        (
            |it| it.write_balances("$A,EUR,1\n$A,EUR,1"),
            "balances.csv, line 3: asset \"EUR\" is listed twice",
        ),
        (
            |it| it.write_balances(&format!("$A,EUR,{MAX}\n$B,EUR,1")),
            "line 3: asset \"EUR\" has a total supply",
        ),
        (
            |it| it.write_file("instruments.csv", "isin\nDE0001102581"),
            "instruments.csv, line 2: isin",
        ),
        (
            |it| it.write_file("members.csv", "member,batch_cash_limit\n$A,\n$A,"),
            "members.csv, line 3: member",
        ),
        (|it| it.write_file("scenario.toml", "\ndrain_batches = -1"), "scenario.toml, line 2: "),
    ];
    for (write_defect, expected) in cases {
        let fixture = Fixture::new();
        fixture.replay(true).unwrap();
        write_defect(&fixture);
        let message = fixture.replay(true).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
        assert!(!fixture.get_output_directory().join("report.json").exists());
    }
}

#[test]
fn results_never_overwrite_a_scenario() {
    let fixture = Fixture::new();
    let directory = fixture.0.path();
    assert!(replay_scenario(directory, directory, OPTIONS, &mut |_| {}).is_err());
    assert!(fixture.replay(true).is_ok());
}

fn example_scenario_settles_after_the_dealer_resumes(rules: Rules) {
    let (fixture, examples) =
        (Fixture::with_rules(rules), Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples"));
    let output_directory = fixture.get_output_directory();
    replay_scenario(
        &examples.join("dealer-default"),
        &output_directory,
        ReplayOptions { rules, ..OPTIONS },
        &mut |_| {},
    )
    .unwrap();
    let mut outcomes = fixture.read_rows("outcomes.csv");
    outcomes.sort();
    let expected = [(1, 1), (2, 1), (3, 1), (5, 4), (6, 4), (7, 2), (8, 3)];
    assert_eq!(outcomes, expected.map(|(trade, batch)| format!("T{trade},settled,{batch}")));
}

fn every_run_writes_the_same_bytes(rules: Rules) {
    let spec = WorkloadSpec {
        rate: 70_000,
        batch_count: 2,
        member_count: 40,
        instrument_count: 200,
        batch_interval_ms: 1000,
        ..WorkloadSpec::new(WorkloadKind::Peak)
    };
    let workload = Workload::new(spec).unwrap();
    let (scenario, fixture) = (workload.build_scenario(), Fixture::with_rules(rules));
    let get_bic = |member: MemberId| &scenario.members[member.to_index()].bic;
    let members: String =
        scenario.members.iter().map(|it| format!("{},20000000\n", it.bic)).collect();
    fixture.write_file("members.csv", &format!("member,batch_cash_limit\n{members}"));
    fixture.write_file("instruments.csv", &format!("isin\n{}", scenario.isins.join("\n")));
    let assets = [std::slice::from_ref(&scenario.settings.currency), &scenario.isins].concat();
    let balances = scenario.opening_balances.iter().map(|deposit| {
        format!(
            "{},{},{}\n",
            get_bic(deposit.member),
            assets[deposit.asset.to_index()],
            deposit.amount
        )
    });
    fixture.write_balances(&balances.collect::<String>());
    let mut trades: Vec<_> =
        scenario.iter_member_ids().flat_map(|it| workload.generate_trades(it)).collect();
    trades.sort_by_key(|trade| trade.time_us);
    let rows = trades.iter().map(|it| {
        let trade = it.terms.to_trade(it.submitter, Default::default());
        let [submitter, buyer, seller] = [it.submitter, trade.buyer, trade.seller].map(get_bic);
        let (time_ms, isin) = (it.time_us / 1000, &assets[trade.instrument.to_index()]);
        format!(
            "{time_ms},{},{submitter},{buyer},{seller},{isin},{},{}\n",
            it.trade_id, trade.quantity, trade.amount
        )
    });
    fixture.write_trades(&rows.collect::<String>());

    let replay_and_read = || {
        let totals = fixture.replay(true).unwrap();
        assert!(
            totals.accepted == 140_000 && totals.settled > 70_000 && totals.pending > 0,
            "{totals:?}"
        );
        let names = [
            "acks",
            "outcomes",
            "positions",
            "transfers",
            "account_events",
            "balances",
            "exclusions",
        ];
        let mut files = Vec::from(names.map(|name| fixture.read_rows(&format!("{name}.csv"))));
        let remove_timings = |row: &String| row.split(',').take(12).collect::<Vec<_>>().join(",");
        files.push(fixture.read_rows("batches.csv").iter().map(remove_timings).collect());
        files
    };
    assert!(replay_and_read() == replay_and_read());
}

fn mutated_scenario_is_replayed_or_refused_as_input(rules: Rules) {
    const FILES: [&str; 5] =
        ["members.csv", "instruments.csv", "balances.csv", "trades.csv", "events.csv"];
    const INSERTIONS: [&[u8]; 10] =
        [b"", b",", b"\"", b"\n", b"\r", b"-", b"0", b"\xff", b"\0", b"9223372036854775807"];
    let mut error_count = 0;
    for seed in 0..400 {
        let (fixture, mut rng) =
            (Fixture::with_rules(rules), Xoshiro256PlusPlus::seed_from_u64(seed));
        fixture.write_trades("0,T1,$A,$A,$B,$X,5,50\n1,T2,$B,$C,$B,$X,1,9\n");
        fixture.write_file(
            "events.csv",
            "time_ms,action,member,asset,amount,trade_id\n0,authorise,$C,EUR,9,\n1,deposit,$A,$X,3,\n\
             2,withdraw,$A,EUR,1,\n2,hold,$B,,,T2\n2,cancel,$A,,,T1\n",
        );
        let path = fixture.0.path().join(FILES.choose(&mut rng).unwrap());
        let mut bytes = fs::read(&path).unwrap();
        let start = rng.random_range(0..bytes.len());
        let end = start + rng.random_range(0..2);
        bytes.splice(start..end, INSERTIONS.choose(&mut rng).unwrap().iter().copied());
        fs::write(path, bytes).unwrap();
        match fixture.replay(true) {
            Ok(totals) => {
                assert_eq!(totals.accepted, fixture.read_rows("outcomes.csv").len() as u64)
            }
            Err(ReplayError::Input(_)) => error_count += 1,
            Err(error) => panic!("seed {seed}: {error:?}"),
        }
    }
    assert!((100..400).contains(&error_count), "{error_count} scenarios were refused");
}

#[test]
fn row_out_of_time_order_is_refused_at_the_start_of_a_parsed_block() {
    // Each row exceeds a block, so the later ones are parsed by different jobs.
    let trade_id = "x".repeat(600_000);
    let rows = [5, 6, 7, 8, 7].map(|time_ms| format!("{time_ms},{trade_id},$A,$A,$B,$X,1,1"));
    let fixture = Fixture::new();
    fixture.write_trades(&rows.join("\n"));
    let result =
        replay_scenario(fixture.0.path(), &fixture.get_output_directory(), OPTIONS, &mut |_| {});
    let error = result.unwrap_err().to_string();
    assert!(error.contains("line 6: time_ms \"7\" is below the previous row's 8"), "{error}");
}
