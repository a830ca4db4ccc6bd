//! Trade dates that may be correct by the majority's clocks, and are too late for the ledger's.

use kairn_protocol::{Command, Refusal, SignedCommand, TradeDate};

/// The ledger learns of an outage only from the first `Freeze` or `ReportDate` after it, and until then would
/// finally reject a group of today's date. This returns a refusal instead, which the member retries.
///
/// `max_time_ms` is an upper bound of the current time, if one is known.
pub(crate) fn find_date_refusal(
    command: &SignedCommand,
    known_time_ms: Option<u64>,
    max_time_ms: Option<u64>,
) -> Option<Refusal> {
    let ledger_date = TradeDate::from_time_ms(known_time_ms?);
    let current_date = TradeDate::from_time_ms(max_time_ms.unwrap_or(u64::MAX));
    if current_date <= ledger_date {
        return None;
    }
    let Ok(Command::SubmitTrades(group)) = command.decode_command() else { return None };
    // A trade may be dated one day ahead.
    let earliest_clock_date = TradeDate(group.trade_date.0.saturating_sub(1));
    (ledger_date < earliest_clock_date && earliest_clock_date <= current_date)
        .then_some(Refusal::LedgerDateBehind { trade_date: group.trade_date, ledger_date })
}

#[cfg(test)]
mod tests {
    use kairn_protocol::*;

    use super::*;

    #[test]
    fn refuses_only_dates_between_an_overdue_close_and_the_clock() {
        const DAY_MS: u64 = 86_400_000;
        let terms = TradeTerms {
            side: Side::Buy,
            counterparty: MemberId(1),
            instrument: AssetId(1),
            quantity: 1,
            amount: 1,
        };
        // Trade date, the clock's date, whether a refusal is expected. The close is on day 100.
        let cases = [
            (102, 100, false),
            (101, 103, false),
            (102, 103, true),
            (104, 103, true),
            (105, 103, false),
        ];
        for (trade_date, clock_date, expected) in cases {
            let group = TradeGroup::pack(TradeDate(trade_date), [(&b"T1"[..], terms)].into_iter());
            let command = SignedCommand {
                signer: Principal::Member(MemberId(0)),
                sequence: 1,
                payload: SignedCommand::encode_payload(&Command::SubmitTrades(group), None),
                signature: Signature([0; 64]),
            };
            let refusal =
                find_date_refusal(&command, Some(100 * DAY_MS), Some(clock_date * DAY_MS));
            assert_eq!(refusal.is_some(), expected, "date {trade_date} on day {clock_date}");
        }
    }
}
