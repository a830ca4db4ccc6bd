//! The stored net of a batch's carried trades, which its funding call omits.

use kairn_protocol::{BatchId, Position, TradeDate};
use serde::{Deserialize, Serialize};

use crate::add_positions;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedRecord {
    /// An earlier batch of the same date, to whose net `positions` add.
    pub base: Option<BatchId>,
    pub positions: Vec<Position>,
}

/// Stores differences from the last whole net, until together they exceed its size. An unchanged net
/// thus takes no space.
#[derive(Debug, Default)]
pub(crate) struct CarriedRecorder {
    base: Option<(TradeDate, BatchId)>,
    base_positions: Vec<Position>,
    difference_count: usize,
}

impl CarriedRecorder {
    pub fn create_record(
        &mut self,
        date: TradeDate,
        batch_id: BatchId,
        positions: Vec<Position>,
    ) -> CarriedRecord {
        if let Some((_, base)) = self.base.filter(|(base_date, _)| *base_date == date) {
            let mut difference = add_positions(&positions, -1, &self.base_positions);
            self.difference_count += difference.len();
            if self.difference_count <= positions.len() {
                difference.shrink_to_fit();
                return CarriedRecord { base: Some(base), positions: difference };
            }
        }
        let (base, base_positions) = (Some((date, batch_id)), positions.clone());
        *self = Self { base, base_positions, difference_count: 0 };
        CarriedRecord { base: None, positions }
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::AssetId;

    use super::*;

    #[test]
    fn records_give_each_net_and_follow_what_changed() {
        let mut positions =
            Vec::from_iter((0..5_000).map(|id| Position { asset: AssetId(id), net: 1 }));
        let (mut recorder, mut records) = (CarriedRecorder::default(), Vec::<CarriedRecord>::new());
        for index in 0..1_000 {
            positions[index].net += i128::from(index < 500);
            let record =
                recorder.create_record(TradeDate(1), BatchId(index as u64), positions.clone());
            let base = record.base.map_or(&[][..], |base| &records[base.to_index()].positions);
            assert_eq!(add_positions(base, 1, &record.positions), positions);
            records.push(record);
        }
        assert!(records.iter().map(|it| it.positions.len()).sum::<usize>() < 12 * positions.len());
        assert!(records[999].positions.is_empty());
        assert_eq!(recorder.create_record(TradeDate(2), BatchId(1_000), positions).base, None);
    }
}
