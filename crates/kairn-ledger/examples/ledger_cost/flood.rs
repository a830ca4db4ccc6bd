//! A further member without assets, whose trades of the first batch can never settle.

use kairn_protocol::*;
use kairn_testkit::Workload;

use crate::{Stages, derive_key};

#[derive(clap::Args)]
pub struct FloodArguments {
    /// The number of unpayable trades. They have the sizes and instruments of the dealer's.
    #[arg(long, default_value_t = 0)]
    flood_trades: usize,
    /// The number of members over which they are spread.
    #[arg(long, default_value_t = 320)]
    flood_counterparties: u16,
    /// Makes about half of them sales. Otherwise all are purchases.
    #[arg(long)]
    flood_has_sales: bool,
}

pub fn submit_flood(stages: &mut Stages, workload: &Workload, arguments: &FloodArguments) {
    if arguments.flood_trades == 0 {
        return;
    }
    let submitter = stages.books.add_member();
    let admission = MemberAdmission {
        bic: "FLODDEFF".to_owned(),
        key: derive_key(Principal::Member(submitter)).public_key(),
        recovery_key: derive_key(Principal::Recovery(submitter)).public_key(),
    };
    stages.execute(&[(Principal::Operator, Command::AdmitMembers(vec![admission]))]);
    let counterparties = (0..arguments.flood_counterparties).map(MemberId);
    for member in counterparties.clone() {
        let agreement = Agreement { submitter, limit: AgreementLimit::Unlimited };
        stages.execute(&[(Principal::Member(member), Command::SetAgreements(vec![agreement]))]);
    }
    let mut samples: Vec<_> = workload.generate_trades(MemberId(0)).map(|it| it.terms).collect();
    // Each pass over the samples then pairs them with other counterparties.
    samples.truncate((samples.len() - 1) / counterparties.len() * counterparties.len() + 1);
    let trades = samples.iter().cycle().zip(counterparties.cycle()).map(|(terms, counterparty)| {
        let side = if arguments.flood_has_sales { terms.side } else { Side::Buy };
        // A sale at this price pays for no purchase, so no cycle can settle.
        TradeTerms {
            side,
            counterparty,
            amount: if side == Side::Buy { terms.amount + 1000 } else { 1 },
            ..*terms
        }
    });
    let mut trades = trades.enumerate().take(arguments.flood_trades).peekable();
    while trades.peek().is_some() {
        let rows = trades.by_ref().take(limits::MAX_GROUP_TRADES);
        let rows: Vec<_> = rows.map(|(index, terms)| (format!("{index:036}"), terms)).collect();
        let rows = rows.iter().map(|(trade_id, terms)| (trade_id.as_bytes(), *terms));
        let command = stages.build_group(rows);
        stages.execute(&[(Principal::Member(submitter), command)]);
    }
}
