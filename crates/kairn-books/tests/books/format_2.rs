//! The checkpoint that release 0.6.0 wrote for the seller of `scripts/create-release-fixture`.

use kairn_books::{Books, Checkpoint, CheckpointFormat2};
use kairn_protocol::*;

const FILE: &[u8] = include_bytes!("checkpoint-0.6.0");
const HEADER_BYTES: usize = 12;
const CHECKSUM_BYTES: usize = 8;

#[test]
fn checkpoint_of_release_0_6_0_keeps_its_trades_and_instructions() {
    let payload = &FILE[HEADER_BYTES..FILE.len() - CHECKSUM_BYTES];
    // That release also stored the covers of recent batches, at times.
    for payload in [payload, &[payload, &[1, 200, 3]].concat()] {
        let converted = Checkpoint::from(decode::<CheckpointFormat2>(payload).unwrap());
        let books = Books::from_checkpoint(decode(&encode(&converted)).unwrap());
        assert_eq!((books.settled_batch(), books.count_pending()), (BatchId(5), 8));
        let find_reason = |trade_id: &str| {
            let key = TradeId::new(trade_id.as_bytes()).unwrap().compute_key();
            books.find_parking_reason(&books.list_pending_by_key(key)[0])
        };
        assert_eq!(
            ["HELD", "CONFLICT", "UNMATCHED", "LACKS-UNITS"].map(find_reason),
            [
                Some(RollReason::CounterpartyHold),
                Some(RollReason::OwnHold),
                Some(RollReason::CounterpartyUnmatched),
                None
            ]
        );
    }
}
