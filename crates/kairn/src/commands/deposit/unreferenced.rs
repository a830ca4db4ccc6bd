//! The deposits that the ledger credited without a reference: under rules 1 to 3, or for release 0.4.0.
//!
//! Only the journal of the machine that sent one knows its reference. For any other, a deposit with the
//! same terms may be a repeat.

use std::collections::HashMap;

use kairn_client::Client;
use kairn_protocol::{AssetId, Deposit, MemberId};

use crate::commands::issuer::read_confirmed_page;

#[derive(Default)]
pub(super) struct UnreferencedDeposits(HashMap<(MemberId, AssetId, u64), usize>);

impl UnreferencedDeposits {
    /// Reads the issuer's movements up to the first that has a reference.
    pub(super) async fn read(client: &Client) -> anyhow::Result<Self> {
        let (mut deposits, mut cursor) = (Self::default(), 0);
        let end_index = client.get_identity().await?.log_index;
        while cursor < end_index {
            let movements;
            (cursor, movements) = read_confirmed_page(client, cursor).await?;
            for movement in movements.iter().filter(|movement| movement.is_deposit) {
                if movement.reference.is_some() {
                    return Ok(deposits);
                }
                let terms = (movement.member, movement.asset, movement.amount);
                *deposits.0.entry(terms).or_default() += 1;
            }
        }
        Ok(deposits)
    }

    /// Returns the index of the first of `rows` that equals a deposit which `known` does not explain.
    pub(super) fn find_possible_repeat(
        &self,
        mut rows: impl Iterator<Item = Deposit>,
        known: impl Iterator<Item = Deposit>,
    ) -> Option<usize> {
        let get_terms = |deposit: Deposit| (deposit.member, deposit.asset, deposit.amount);
        let mut counts = self.0.clone();
        for terms in known.map(get_terms) {
            counts.entry(terms).and_modify(|count| *count = count.saturating_sub(1));
        }
        rows.position(|row| counts.get(&get_terms(row)).is_some_and(|count| *count > 0))
    }
}
