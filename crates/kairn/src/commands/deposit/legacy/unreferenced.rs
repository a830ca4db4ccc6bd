//! The deposits that the ledger credited without a reference: under rules 1 to 3, or for release 0.4.0.
//!
//! Only the journal of the machine that sent one knows its reference. For any other, a deposit with the
//! same terms may be a repeat.

use std::collections::HashMap;

use kairn_client::Client;
use kairn_protocol::{Deposit, SupplyMovement};

use crate::commands::issuer::read_confirmed_page;

/// The number of those with each member, asset and amount.
#[derive(Default)]
pub struct UnreferencedDeposits(HashMap<Deposit, usize>);

impl UnreferencedDeposits {
    /// Reads the issuer's movements up to the first that has a reference, and leaves out `known`.
    pub async fn read(client: &Client, known: &[Deposit]) -> anyhow::Result<Self> {
        let (mut deposits, mut cursor) = (Self::default(), 0);
        let end_index = client.get_identity().await?.log_index;
        'pages: while cursor < end_index {
            let movements;
            (cursor, movements) = read_confirmed_page(client, cursor).await?;
            for movement in movements.into_iter().filter(|movement| movement.is_deposit) {
                let SupplyMovement { member, asset, amount, reference: None, .. } = movement else {
                    break 'pages;
                };
                *deposits.0.entry(Deposit { member, asset, amount }).or_default() += 1;
            }
        }
        for deposit in known {
            deposits.0.entry(*deposit).and_modify(|count| *count = count.saturating_sub(1));
        }
        Ok(deposits)
    }

    /// Returns the index of the first of `rows` that equals one of the deposits.
    pub fn find_possible_repeat(&self, mut rows: impl Iterator<Item = Deposit>) -> Option<usize> {
        rows.position(|row| self.0.get(&row).is_some_and(|count| *count > 0))
    }
}
