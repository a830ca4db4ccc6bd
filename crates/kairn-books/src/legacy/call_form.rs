//! Tells the funding calls of rules 4 and 5 from those of rules 6, which have the same fields.

use kairn_protocol::{CarriedTrades, FundingCall};

/// Returns `call.carried`, unless it is of rules 6. It then has no totals, and lists only the batch's own trades.
pub fn get_carried(call: &FundingCall) -> Option<&CarriedTrades> {
    call.carried.as_ref().filter(|carried| {
        let first_withdrawn = carried.withdrawn.iter().next();
        carried.totals != Default::default()
            || first_withdrawn.is_some_and(|number| number.batch_id() < call.batch_id)
    })
}
