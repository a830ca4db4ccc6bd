//! The carried trades of rules 4 and 5. They are in each batch whose call has `carried`, which gives only
//! a checksum of their net.

use kairn_protocol::{CarriedTrades, FundingCall, TradeNumber};

use crate::{
    Books, BooksError, TradeLocation,
    net::{Net, NetTotals},
};

impl Books {
    /// Returns the member's own net of the trades that the batch of `call` carries.
    pub(crate) fn net_carried_trades(
        &self,
        call: &FundingCall,
        carried: &CarriedTrades,
    ) -> Result<NetTotals, BooksError> {
        if self.frozen.iter().any(|batch| batch.carried.is_some()) {
            return Err(BooksError::UnexpectedBatch(call.batch_id));
        }
        let joined = self.net_listed_trades(call.retried.iter(), false)?;
        let withdrawn = self.net_listed_trades(carried.withdrawn.iter(), true)?;
        let net = self.backlog_nets.carried.add_totals(1, &joined).add_totals(-1, &withdrawn);
        if net.summarise() != carried.totals {
            return Err(BooksError::PositionsMismatch(call.batch_id));
        }
        Ok(net)
    }

    fn net_listed_trades(
        &self,
        numbers: impl Iterator<Item = TradeNumber>,
        were_carried: bool,
    ) -> Result<NetTotals, BooksError> {
        let mut net = Net::default();
        for location in self.locate_trades(numbers) {
            let TradeLocation { number, table, index } = location?;
            if table.is_carried(index) != were_carried
                || number.batch_id() > self.checkpoint.settled_batch
            {
                return Err(BooksError::UnexpectedTrade(number));
            }
            net.add_trade(table.get_terms(index));
        }
        Ok(net.compute_totals())
    }
}
