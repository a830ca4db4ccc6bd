//! Converts the proof of a statement of format 1, which has no names and no trades.

use std::collections::BTreeMap;

use kairn_protocol::{
    AssetId, BatchId, Certificate, CertifiedStatement, Genesis, MemberId, RollReason, Side,
    TradeDate, TradeId, TradeNumber, TradeTerms, limits::MAX_INSTRUMENTS,
};
use rustc_hash::FxHashMap;

use super::{
    VerificationError,
    directory::ProofDirectory,
    proof::{ProofBatch, ProofHeader, encode_trades},
    verification_error::{decode_hex, require},
    verify::Verifier,
};
use crate::{
    BookedTrade, BooksError, Movement,
    books::Amounts,
    statement::views::{DailyStatement, PendingLine, describe_roll_reason},
};

/// The changes of signers, the previous statement, and the batches.
type Proof = (
    Vec<Certificate>,
    Option<CertifiedStatement>,
    Vec<(TradeDate, CertifiedStatement, Vec<Movement>)>,
);

/// Names by id. A name that only a pending trade uses gets the next free id.
#[derive(Default)]
struct NameTable {
    names: Vec<String>,
    ids: FxHashMap<String, usize>,
}

impl NameTable {
    fn set_name(&mut self, id: usize, name: &str) -> usize {
        self.names.resize(self.names.len().max(id + 1), String::new());
        self.names[id] = name.to_owned();
        self.ids.insert(name.to_owned(), id);
        id
    }

    fn find_or_add_name(&mut self, name: &str) -> usize {
        self.ids.get(name).copied().unwrap_or_else(|| self.set_name(self.names.len(), name))
    }
}

/// The names and the pending trades come from the statement itself, so they are not certified.
pub(super) fn replay_proof<'a>(
    daily: &DailyStatement,
    pending_lines: &[PendingLine],
    genesis: &'a Genesis,
) -> Result<Verifier<'a>, VerificationError> {
    let (signer_changes, previous, records): Proof = decode_hex(&daily.proof)?;
    let (member, mut opening) = (MemberId(daily.member_id), Amounts::default());
    let [mut bics, mut assets]: [NameTable; 2] = Default::default();
    bics.set_name(member.to_index(), &daily.bic);
    assets.set_name(AssetId::CASH.to_index(), &genesis.currency);
    for line in &daily.counterparties {
        bics.set_name(line.member_id.into(), &line.bic);
    }
    for line in &daily.balances {
        require(line.asset_id as usize <= MAX_INSTRUMENTS, "names")?;
        assets.set_name(line.asset_id as usize, &line.asset);
        opening.set(AssetId(line.asset_id), line.opening.0);
    }
    let pending = pending_lines.iter().map(|PendingLine { trade, roll_reason, .. }| {
        let (side, counterparty) = if trade.buyer == daily.bic {
            (Side::Buy, &trade.seller)
        } else {
            (Side::Sell, &trade.buyer)
        };
        let booked = BookedTrade {
            number: TradeNumber(trade.trade_number.0),
            trade_date: trade.trade_date.parse().ok()?,
            trade_id: TradeId::new(trade.trade_id.as_bytes())?,
            terms: TradeTerms {
                side,
                counterparty: MemberId(bics.find_or_add_name(counterparty) as u16),
                instrument: AssetId(assets.find_or_add_name(&trade.isin) as u32),
                quantity: trade.quantity.0,
                amount: trade.amount.0,
            },
            optional_terms: None,
            link: None,
            is_own_submission: false,
        };
        let reason =
            RollReason::ALL.into_iter().find(|it| describe_roll_reason(*it) == *roll_reason)?;
        Some((booked.number, (booked, reason)))
    });
    let pending: BTreeMap<_, _> =
        pending.collect::<Option<_>>().ok_or(VerificationError::Mismatch("pending trades"))?;

    let directory = ProofDirectory { bics: bics.names, assets: assets.names };
    let mut verifier = Verifier::new(
        ProofHeader { member, signer_changes, previous, opening, directory },
        genesis,
    )?;
    let first_number = TradeNumber::new(BatchId(daily.first_batch), 0);
    let mut earlier: BTreeMap<_, _> =
        pending.range(..first_number).map(|(number, it)| (*number, it.1)).collect();
    for (_, certified, _) in &records {
        let statement = certified.open_statement(member).map_err(BooksError::from)?;
        let numbers = statement.retried.iter().chain(statement.cancelled.iter());
        // The batch that lists such a trade replaces this reason.
        earlier.extend(numbers.filter(|it| *it < first_number).map(|it| (it, RollReason::OwnCash)));
    }
    let trades = encode_trades(pending.range(..first_number).map(|(_, it)| it.0));
    verifier.apply_batch(ProofBatch::Earlier {
        certified: None,
        trades,
        pending: earlier.into_iter().collect(),
    })?;
    for (_, certified, movements) in records {
        let batch_id = certified.certificate.result.batch_id;
        let trades = pending.range(TradeNumber::new(batch_id, 0)..).map(|(_, it)| it.0);
        let trades = encode_trades(trades.take_while(|it| it.number.batch_id() == batch_id));
        verifier.apply_batch(ProofBatch::Listed {
            certified,
            movements,
            trades,
            has_all_trades: false,
        })?;
    }
    Ok(verifier)
}
