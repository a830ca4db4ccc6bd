//! What the verification of a statement has shown, and what it has not.

use std::fmt;

use kairn_protocol::Digest;
use serde::Serialize;

use crate::statement::views::U64;

/// The most assets that the text of a report names.
const MAX_LISTED_ASSETS: usize = 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct VerificationReport {
    pub member_id: u16,
    pub date: String,
    pub first_batch: u64,
    pub last_batch: u64,
    /// The settlement digest of `last_batch`.
    pub settlement_digest: Digest,
    /// Whether the batch before the statement is of another date, and its last batch ends the business day or
    /// precedes one of a later date.
    pub is_complete: bool,
    /// The first and the last of each omitted run of batches. Only those two are proven to be of other dates.
    pub gaps: Vec<[u64; 2]>,
    /// The member's BIC. It is `None` before rules 4, whose certificates cover no BIC or ISIN.
    pub certified_bic: Option<String>,
    /// The history epoch of `last_batch`, or `None` before rules 4.
    pub history_epoch: Option<U64>,
    pub movement_count: usize,
    /// The settled and cancelled trades.
    pub trade_count: usize,
    /// The trades that are unsettled after `last_batch`, or `None` if the statement omits them.
    pub pending_count: Option<usize>,
    /// Whether the ids, dates and terms of all trades are certified, and that no final one is left out.
    pub are_trades_certified: bool,
    /// The children of splits before the statement. Only their numbers, quantities and amounts are certified.
    pub uncertified_child_count: usize,
    /// The pending trades that the node lists as fails of the cut-off.
    pub fail_count: usize,
    pub certified_balance_count: usize,
    /// The assets without a transfer in these batches. No certificate here states their balances.
    pub uncertified_assets: Vec<String>,
    /// False if the statement claims to start at the member's admission, after batch 1.
    pub is_start_certified: bool,
}

impl fmt::Display for VerificationReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { member_id, date, first_batch, last_batch, movement_count, .. } = self;
        let member = self.certified_bic.clone().unwrap_or_else(|| member_id.to_string());
        writeln!(
            formatter,
            "Verified: member {member}, {date}, batches {first_batch} to {last_batch}.\n\
             A majority of replicas certified {movement_count} movements and the balances of {} \
             assets.",
            self.certified_balance_count
        )?;
        if !self.is_complete {
            writeln!(
                formatter,
                "THE STATEMENT IS INCOMPLETE: {date} may have batches that it does not list."
            )?;
        }
        if self.are_trades_certified {
            writeln!(
                formatter,
                "It certified that exactly the {} listed trades settled or were cancelled, and the \
                 id and terms of every trade.\nNot certified:",
                self.trade_count
            )?;
        } else {
            writeln!(
                formatter,
                "Not certified:\n- THE IDS AND TERMS OF TRADES that were accepted before rules 4, \
                 and that all of those are listed."
            )?;
        }
        if self.certified_bic.is_none() {
            writeln!(
                formatter,
                "- ANY BIC OR ISIN, because these batches precede rules 4. Only member_id and \
                 asset_id are certified: compare the names with `kairn directory`."
            )?;
        }
        if self.uncertified_child_count > 0 {
            writeln!(
                formatter,
                "- THE IDS, PARTIES AND ISINS OF {} CHILDREN of earlier splits. The statement of the split's date certifies those.",
                self.uncertified_child_count
            )?;
        }
        if self.fail_count > 0 {
            writeln!(
                formatter,
                "- The age_days, at_fault and wait_reason of {} fails.",
                self.fail_count
            )?;
        }
        if self.pending_count.is_none() {
            writeln!(formatter, "- THE PENDING TRADES, which this statement does not list.")?;
        }
        let mut assets: Vec<_> = self.uncertified_assets.iter().map(String::as_str).collect();
        let asset_count = assets.len();
        if asset_count > MAX_LISTED_ASSETS {
            assets.splice(MAX_LISTED_ASSETS.., ["..."]);
        }
        if asset_count > 0 {
            let assets = assets.join(", ");
            writeln!(
                formatter,
                "- The balances of {asset_count} assets without a transfer: {}",
                assets.escape_debug()
            )?;
        }
        for [first, last] in &self.gaps {
            writeln!(
                formatter,
                "- The content of batches {first} to {last}, and the dates of all but those two. \
                 The other_dates movements are the differences between the balances around them."
            )?;
        }
        if !self.is_start_certified {
            writeln!(
                formatter,
                "- That batch {first_batch} is the member's first. If it is not, its deposits and \
                 withdrawals may be older."
            )?;
        }
        write!(
            formatter,
            "- Which trades from before batch {first_batch} are still pending; from rules 4, their count is.\n\
             - That no asset without a transfer is left out, and that no clock correction gave the date further batches.\n\
             - That no later restore of the network abandoned these batches."
        )
    }
}
