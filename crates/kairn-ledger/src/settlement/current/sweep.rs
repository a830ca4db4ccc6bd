//! The end-of-day sweep: the close of a day's last batch redeems each member's cash above its threshold.

use kairn_protocol::{AssetAmount, AssetId, Event, EventBuffer, MemberId};

use super::{CurrentSettlement, open_batch::OpenBatch};

impl CurrentSettlement {
    /// Must precede the close of `batch`, whose statements then have the withdrawals. Returns the events that follow
    /// the network's `FundingClosed`.
    pub(super) fn sweep_cash(
        &mut self,
        batch: &OpenBatch,
        thresholds: &[(MemberId, u64)],
        events: &mut EventBuffer,
    ) -> Vec<Event> {
        // Every earlier batch has settled, and a closed one moves nothing, so the balances are the day's final ones.
        if !batch.business_day.is_some_and(|day| day.is_last && !day.is_open) {
            return Vec::new();
        }
        let mut redemptions = Vec::new();
        for &(member, threshold) in
            thresholds.iter().filter(|it| it.0.to_index() < batch.calls.len())
        {
            let balance = self.register.accounts[member.to_index()].balances.get(AssetId::CASH);
            if let Some(amount @ 1..) = balance.checked_sub(threshold) {
                let withdrawal = AssetAmount { asset: AssetId::CASH, amount };
                self.register.withdraw_asset(member, withdrawal, 0).expect("the balance covers it");
                self.book.note_cover_change(member, AssetId::CASH);
                events.push(member.into(), &Event::Swept(withdrawal));
                redemptions.push(Event::Redeemed { member, withdrawal });
            }
        }
        redemptions
    }
}
