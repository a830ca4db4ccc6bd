//! Measures the state machine by itself, on one thread: `cargo run --release -p kairn-outbox --example outbox_cost`.

use std::time::Duration;

use kairn_outbox::*;
use kairn_protocol::*;
use tokio::time::Instant;

const ROW_COUNT: u64 = 2_000_000;
const ROWS_PER_REQUEST: u64 = 1000;

fn create_trade(index: u64) -> NewTrade {
    let (counterparty, instrument) =
        (MemberId(1 + index as u16 % 319), AssetId(1 + index as u32 % 9000));
    NewTrade {
        trade_date: TradeDate(20_000),
        trade_id: TradeId::new(format!("529900T8BM49AURSDO55{index:016}").as_bytes()).unwrap(),
        terms: TradeTerms {
            side: Side::Buy,
            counterparty,
            instrument,
            quantity: 500,
            amount: 5_000_000,
        },
    }
}

fn read_resident_bytes() -> u64 {
    let text = std::fs::read_to_string("/proc/self/statm").unwrap();
    4096 * text.split(' ').nth(1).unwrap().parse::<u64>().unwrap()
}

/// Answers each group that is due, and returns their bytes.
fn answer_groups(state: &mut OutboxState, now: Instant) -> usize {
    let mut byte_count = 0;
    for effect in state.take_effects(now) {
        match effect {
            Effect::Send { command, .. } => {
                let Ok(Command::SubmitRows(group)) = command.decode_command() else { continue };
                let results = vec![RowResult::Duplicate(TradeNumber(1)); group.iter_rows().count()];
                let receipt = Receipt::Rows(RowResults::new(TradeNumber(2), &results));
                state.handle_outcome(command.sequence, Outcome::Applied(receipt), now);
                byte_count += command.payload.len();
            }
            Effect::Answer(answers) => answers.notify_waiters(),
            _ => {}
        }
    }
    byte_count
}

fn measure_case(name: &str, has_notices: bool, is_outage: bool) {
    let (member, order, mut now) = (MemberId(0), RequestOrder::new(0), Instant::now());
    let mut state = OutboxState::new(member, order.clone(), RecoveredRecords::default(), 0..0);
    let (network_id, key) = (NetworkId([0; 32]), SecretKey::from_seed([1; 32]));
    order.record_claim(NodeEpoch(1), false);
    state.activate(
        Signer { network_id, member, key, history_epoch: HistoryEpochId(0) },
        NodeEpoch(1),
        0,
        now,
    );
    let (mut elapsed, mut byte_count, start_bytes) = (Duration::ZERO, 0, read_resident_bytes());
    for first in (0..ROW_COUNT).step_by(ROWS_PER_REQUEST as usize) {
        let trades = Vec::from_iter((first..first + ROWS_PER_REQUEST).map(create_trade));
        let start = Instant::now();
        now += Duration::from_millis(3);
        let notices = (first + 1..).zip(&trades).filter(|_| has_notices).map(|(number, trade)| {
            let mut known = KnownTrade::new(TradeNumber(number), *trade);
            known.awaits_match = true;
            known
        });
        state.handle_notices(notices.collect(), now);
        let rows = PreparedRows::new(trades.into_iter().map(NewRow::from).collect());
        let _submission = state.push_rows(rows, &order.start_request(None), now).unwrap();
        while !is_outage && state.has_effects() | (state.count_rows() > 0) {
            byte_count += answer_groups(&mut state, now);
            now += Duration::from_millis(1);
        }
        byte_count +=
            state.take_records().records.iter().map(|it| it.encode_bytes().len()).sum::<usize>();
        state
            .take_unchecked_ids(u64::MAX, usize::MAX)
            .inspect(|_| state.handle_booked_trades(Vec::new(), now));
        elapsed += start.elapsed();
    }
    println!(
        "{name}: {} ns, {} bytes sent or stored, and {} bytes of memory per row",
        elapsed.as_nanos() as u64 / ROW_COUNT,
        byte_count as u64 / ROW_COUNT,
        read_resident_bytes().saturating_sub(start_bytes) / ROW_COUNT
    );
}

fn main() {
    measure_case("new trades", false, false);
    measure_case("matches by number, with their notices", true, false);
    measure_case("an outage", false, true);
}
