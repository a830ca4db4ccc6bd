//! Verifies a daily statement offline.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::{
    AssetId, BacklogSummary, BatchId, CertifiedStatement, Digest, Genesis, MemberId, RollReason,
    Statement, TradeDate, TradeNumber, decode,
};

use super::{
    FORMAT_WITH_DIRECTORY, FORMAT_WITHOUT_DIRECTORY, NameSource, Proof, VerificationReport,
    apply_batch, describe_batch, directory::CertifiedDirectory,
};
use crate::{
    BooksError,
    api::{
        names::describe_roll_reason,
        types::{DailyStatement, PendingLine, U64},
    },
    books::{Amounts, chain_movements},
    signers::SignerHistory,
};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerificationError {
    #[error("format_version {0} is not supported")]
    UnsupportedVersion(u32),
    #[error("the statement is for network {0}, which is not the given one")]
    WrongNetwork(String),
    #[error("the proof is not hexadecimal text")]
    MalformedProof,
    #[error("the proof does not hold: {0}")]
    Proof(#[from] BooksError),
    #[error("the statement's {0} differ from what the proof certifies")]
    Mismatch(&'static str),
}

struct StatedNames<'a> {
    assets: BTreeMap<AssetId, &'a str>,
    members: BTreeMap<MemberId, &'a str>,
}

impl<'a> StatedNames<'a> {
    fn new(daily: &'a DailyStatement, genesis: &Genesis) -> Result<Self, VerificationError> {
        let assets: BTreeMap<_, _> =
            daily.balances.iter().map(|line| (AssetId(line.asset_id), &*line.asset)).collect();
        let members: BTreeMap<_, _> = daily
            .counterparties
            .iter()
            .map(|line| (MemberId(line.member_id), &*line.bic))
            .collect();
        let is_cash_named = |(asset, name): (&AssetId, &&str)| {
            (*asset == AssetId::CASH) == (**name == genesis.currency)
        };
        let is_one_to_one = assets.values().collect::<BTreeSet<_>>().len() == daily.balances.len()
            && members.values().collect::<BTreeSet<_>>().len() == daily.counterparties.len();
        require(is_one_to_one && assets.iter().all(is_cash_named), "names")?;
        Ok(Self { assets, members })
    }
}

impl NameSource for StatedNames<'_> {
    fn get_asset_name(&self, asset: AssetId) -> String {
        self.assets.get(&asset).map_or_else(|| format!("asset {asset}"), |name| (*name).to_owned())
    }

    fn get_bic(&self, member: MemberId) -> String {
        self.members
            .get(&member)
            .map_or_else(|| format!("member {member}"), |bic| (*bic).to_owned())
    }
}

fn require(condition: bool, section: &'static str) -> Result<(), VerificationError> {
    if condition { Ok(()) } else { Err(VerificationError::Mismatch(section)) }
}

/// Opens consecutive certified statements of one member.
struct ChainReader {
    member: MemberId,
    signers: SignerHistory,
    last: Option<(BatchId, Digest)>,
}

impl ChainReader {
    fn open_next(&mut self, certified: &CertifiedStatement) -> Result<Statement, BooksError> {
        let digest = self.signers.verify_link(&certified.certificate, self.last)?;
        self.signers.advance(&certified.certificate);
        self.last = Some((certified.certificate.result.batch_id, digest));
        Ok(certified.open_statement(self.member)?)
    }
}

/// Decodes the proof, and checks the names of `daily` if its last certificate covers a directory.
fn open_proof(daily: &DailyStatement, genesis: &Genesis) -> Result<Proof, VerificationError> {
    let bytes = hex::decode(&daily.proof).map_err(|_| VerificationError::MalformedProof)?;
    let decoded = match daily.format_version {
        FORMAT_WITHOUT_DIRECTORY => decode(&bytes).map(|proof| (proof, None)),
        FORMAT_WITH_DIRECTORY => decode(&bytes).map(|(proof, directory)| (proof, Some(directory))),
        version => return Err(VerificationError::UnsupportedVersion(version)),
    };
    let (proof, directory): (Proof, Option<CertifiedDirectory>) =
        decoded.map_err(BooksError::from)?;
    if let Some(context) = proof.get_context() {
        let directory = directory.filter(|it| it.is_certified_by(context, &genesis.currency));
        require(directory.is_some_and(|directory| directory.has_names_of(daily)), "names")?;
    }
    Ok(proof)
}

/// Checks `daily` against the certificates in its proof, trusting only `genesis`.
pub fn verify_daily_statement(
    daily: &DailyStatement,
    genesis: &Genesis,
) -> Result<VerificationReport, VerificationError> {
    let mut signers = SignerHistory::new(genesis);
    if daily.network_id != signers.network_id.to_string() {
        return Err(VerificationError::WrongNetwork(daily.network_id.clone()));
    }
    let proof = open_proof(daily, genesis)?;
    for certificate in &proof.signer_changes {
        signers.verify(certificate).map_err(BooksError::from)?;
        signers.advance(certificate);
    }
    let mut chain = ChainReader { member: MemberId(daily.member_id), signers, last: None };
    let previous =
        proof.previous.as_ref().map(|certified| chain.open_next(certified)).transpose()?;
    let mut movements_digest =
        previous.as_ref().map_or(Digest::ZERO, |statement| statement.movements_digest);

    let names = StatedNames::new(daily, genesis)?;
    let (mut balances, mut closing) = (Amounts::default(), Amounts::default());
    for line in &daily.balances {
        balances.set(AssetId(line.asset_id), line.opening.0);
        closing.set(AssetId(line.asset_id), line.closing.0);
    }
    require(previous.is_some() || balances.is_empty(), "opening balances")?;
    let mut stated_movements = daily.movements.iter();
    let (mut certified_assets, mut outcomes) = (BTreeSet::new(), BTreeMap::new());
    let mut counterparties = BTreeSet::new();
    let mut backlog = BacklogSummary::default();
    for record in &proof.records {
        let statement = chain.open_next(&record.certified)?;
        movements_digest = chain_movements(movements_digest, &record.movements);
        require(movements_digest == statement.movements_digest, "deposits and withdrawals")?;
        let mut movements = describe_batch(&names, &record.movements, &statement);
        require(movements.all(|movement| stated_movements.next() == Some(&movement)), "movements")?;
        require(
            apply_batch(&mut balances, &record.movements, &statement).is_ok(),
            "opening balances",
        )?;
        counterparties.extend(statement.transfers.iter().map(|transfer| transfer.counterparty));
        certified_assets.extend(statement.balances.iter().map(|item| item.asset));
        outcomes.extend(
            statement.retried.iter().chain(statement.cancelled.iter()).map(|number| (number, None)),
        );
        backlog = statement.backlog;
        for (reason, numbers) in &statement.rolled {
            outcomes.extend(numbers.iter().map(|number| (number, Some(*reason))));
        }
    }
    require(stated_movements.next().is_none(), "movements")?;
    require(balances == closing, "closing balances")?;
    require(names.members.keys().eq(&counterparties), "counterparties")?;

    let results = proof.records.iter().map(|record| &record.certified.certificate.result);
    let batches = results.clone().map(|result| result.batch_id.0);
    require(batches.eq(daily.first_batch..=daily.last_batch), "batch ids")?;
    let mut dates = results.map(|result| TradeDate::from_time_ms(result.close_time_ms));
    // A batch that closes after the schedule went back stays in the statement of the later date.
    let date = dates.next().filter(|first| dates.all(|date| date <= *first));
    require(date.is_some_and(|date| date.to_string() == daily.date), "dates")?;
    if let Some(pending) = &daily.pending {
        pending
            .iter()
            .for_each(|line| backlog.add_trade(TradeNumber(line.trade.trade_number.0), -1));
        let reasons = RollReason::ALL.map(describe_roll_reason);
        let is_own_trade = |PendingLine { trade, .. }: &PendingLine| {
            (trade.buyer == daily.bic) != (trade.seller == daily.bic)
                && TradeNumber(trade.trade_number.0).batch_id().0 == trade.batch_id
        };
        require(
            (backlog.is_empty() || proof.get_context().is_none())
                && pending
                    .iter()
                    .all(|line| is_own_trade(line) && reasons.contains(&line.roll_reason))
                && is_pending_consistent(pending, &outcomes, BatchId(daily.first_batch)),
            "pending trades",
        )?;
    }
    let uncertified = names.assets.iter().filter(|(asset, _)| !certified_assets.contains(asset));
    Ok(VerificationReport {
        member_id: daily.member_id,
        date: daily.date.clone(),
        first_batch: daily.first_batch,
        last_batch: daily.last_batch,
        settlement_digest: chain.last.map_or(Digest::ZERO, |(_, digest)| digest),
        certified_bic: proof.get_context().map(|_| daily.bic.clone()),
        history_epoch: proof.get_context().map(|context| U64(context.epoch.0)),
        is_start_certified: previous.is_some() || daily.first_batch == 1,
        movement_count: daily.movements.len(),
        certified_balance_count: certified_assets.len(),
        uncertified_assets: uncertified.map(|(_, name)| (*name).to_owned()).collect(),
    })
}

/// `outcomes` holds the last roll reason, or `None` once final, of each trade that the statements
/// list. A trade that they do not list is pending only if it rolled before `first_batch`.
fn is_pending_consistent(
    pending: &[PendingLine],
    outcomes: &BTreeMap<TradeNumber, Option<RollReason>>,
    first_batch: BatchId,
) -> bool {
    let stated: BTreeMap<_, _> = pending
        .iter()
        .map(|line| (TradeNumber(line.trade.trade_number.0), &line.roll_reason))
        .collect();
    stated.len() == pending.len()
        && stated
            .keys()
            .all(|number| number.batch_id() < first_batch || outcomes.contains_key(number))
        && outcomes.iter().all(|(number, reason)| {
            reason.map(describe_roll_reason).as_ref() == stated.get(number).copied()
        })
}
