//! Checks the certificates of a proof, and compares what they prove with a statement.

use kairn_protocol::{
    BacklogSummary, BatchContext, BatchId, Certificate, CertifiedStatement, Digest, Genesis,
    Statement, TradeDate,
};

use super::{
    NameSource, VerificationReport,
    balances::{BalanceReplay, describe_gap, describe_movements},
    proof::{ProofBatch, ProofGap, ProofHeader, is_date_start, is_whole_date},
    sections::{Document, SectionDigest},
    trades::TradeReplay,
    verification_error::{VerificationError, require},
};
use crate::{
    BooksError,
    books::chain_movements,
    books::{RefinedReasons, SignerHistory},
    statement::views::{BalanceLine, U64},
};

fn verify_signer_changes(
    genesis: &Genesis,
    changes: &[Certificate],
) -> Result<SignerHistory, BooksError> {
    let mut signers = SignerHistory::new(genesis);
    for certificate in changes {
        signers.verify(certificate)?;
        signers.advance(certificate);
    }
    Ok(signers)
}

pub(super) struct Verifier<'a> {
    genesis: &'a Genesis,
    header: ProofHeader,
    signers: SignerHistory,
    /// The last batch of the chain, and its digest.
    last_link: Option<(BatchId, Digest)>,
    /// The first listed batch, and its date.
    start: Option<(BatchId, TradeDate)>,
    /// Whether a listed batch follows the header or the last gap.
    is_series_started: bool,
    /// Whether the date's last batch, or one of a later date, has ended the proof of a whole date.
    is_complete: bool,
    /// Whether the last item was a business day's last batch.
    are_fails_due: bool,
    /// The first and the last batch of each gap.
    gaps: Vec<[u64; 2]>,
    /// That of the last batch, whose directory has the names of all earlier ones.
    context: Option<BatchContext>,
    backlog: BacklogSummary,
    /// For the next listed batch.
    reasons: RefinedReasons,
    movements_digest: Digest,
    balances: BalanceReplay,
    trades: TradeReplay,
    movement_lines: SectionDigest,
    trade_lines: SectionDigest,
}

impl<'a> Verifier<'a> {
    pub fn new(header: ProofHeader, genesis: &'a Genesis) -> Result<Self, VerificationError> {
        let signers = verify_signer_changes(genesis, &header.signer_changes)?;
        let previous = header.previous.clone();
        require(previous.is_some() || header.opening.is_empty(), "opening balances")?;
        let mut verifier = Self {
            genesis,
            balances: BalanceReplay::new(header.opening.clone()),
            header,
            signers,
            last_link: None,
            start: None,
            is_series_started: false,
            is_complete: false,
            are_fails_due: false,
            gaps: Vec::new(),
            context: None,
            backlog: BacklogSummary::default(),
            reasons: RefinedReasons::default(),
            movements_digest: Digest::ZERO,
            trades: TradeReplay::default(),
            movement_lines: SectionDigest::default(),
            trade_lines: SectionDigest::default(),
        };
        if let Some(previous) = previous {
            verifier.movements_digest = verifier.open_next(&previous)?.movements_digest;
        }
        Ok(verifier)
    }

    fn open_next(&mut self, certified: &CertifiedStatement) -> Result<Statement, BooksError> {
        let digest = self.signers.verify_link(&certified.certificate, self.last_link)?;
        self.signers.advance(&certified.certificate);
        self.last_link = Some((certified.certificate.result.batch_id, digest));
        Ok(certified.open_statement(self.header.member)?)
    }

    fn open_earlier(&self, certified: &CertifiedStatement) -> Result<Statement, BooksError> {
        let batch_id = certified.certificate.result.batch_id;
        if self.is_series_started || self.last_link.is_none_or(|(previous, _)| previous < batch_id)
        {
            return Err(BooksError::UnexpectedBatch(batch_id));
        }
        self.signers.truncate(self.genesis, batch_id).verify(&certified.certificate)?;
        Ok(certified.open_statement(self.header.member)?)
    }

    /// Both ends of the gap must be of other dates, so that it shortens neither series around it.
    fn skip_gap(&mut self, gap: ProofGap) -> Result<(), VerificationError> {
        let ProofGap { first, signer_changes, previous, opening } = gap;
        let (first_batch, result) = (first.result.batch_id, &previous.certificate.result);
        let start = self.start.filter(|_| self.is_series_started && first_batch <= result.batch_id);
        let (_, date) = start.ok_or(VerificationError::Mismatch("batch ids"))?;
        self.signers.verify_link(&first, self.last_link.take())?;
        let dates = [&first.result, result].map(|it| it.get_business_date());
        require(!dates.contains(&date), "dates")?;
        self.signers = verify_signer_changes(self.genesis, &signer_changes)?;
        self.movements_digest = self.open_next(&previous)?.movements_digest;
        describe_gap(&self.header.directory, result.batch_id, &self.balances.skip_gap(opening))
            .for_each(|line| self.movement_lines.add_line(&line));
        self.trades.skip_gap();
        self.gaps.push([first_batch.0, result.batch_id.0]);
        self.is_series_started = false;
        Ok(())
    }

    fn end_date(&mut self, next: &Certificate) -> Result<(), VerificationError> {
        let start = self.start.filter(|_| self.is_series_started);
        let (_, date) = start.ok_or(VerificationError::Mismatch("batch ids"))?;
        self.signers.verify_link(next, self.last_link)?;
        self.is_complete = is_whole_date(date, self.header.previous.as_ref(), next);
        require(self.is_complete, "dates")
    }

    pub fn apply_batch(&mut self, batch: ProofBatch) -> Result<(), VerificationError> {
        let are_fails_due = std::mem::take(&mut self.are_fails_due);
        require(
            are_fails_due == matches!(batch, ProofBatch::Fails(_))
                && (are_fails_due || !self.is_complete),
            "batch ids",
        )?;
        let (certified, movements, trades, has_all_trades) = match batch {
            ProofBatch::Earlier { certified, trades, pending } => {
                let statement = certified.map(|it| self.open_earlier(&it)).transpose()?;
                return Ok(self.trades.add_earlier_batch(statement.as_ref(), &trades, &pending)?);
            }
            ProofBatch::Reasons(reasons) => {
                self.reasons = reasons;
                return Ok(());
            }
            ProofBatch::Fails(fails) => {
                self.trades.fails = fails.list_trades();
                return Ok(());
            }
            ProofBatch::Gap(gap) => return self.skip_gap(*gap),
            ProofBatch::Next(next) => return self.end_date(&next),
            ProofBatch::Listed { certified, movements, trades, has_all_trades } => {
                (certified, movements, trades, has_all_trades)
            }
        };
        let (mut statement, result) = (self.open_next(&certified)?, &certified.certificate.result);
        std::mem::take(&mut self.reasons).apply_to(&mut statement)?;
        let date = result.get_business_date();
        let (_, first_date) = *self.start.get_or_insert((result.batch_id, date));
        self.is_series_started = true;
        // Release 0.4.0 kept a batch that closed after the schedule went back under the later date.
        require(date == first_date || (date < first_date && result.context.is_none()), "dates")?;
        self.are_fails_due = result.business_day.is_some_and(|day| day.is_last);
        self.is_complete = self.are_fails_due && is_date_start(date, self.header.previous.as_ref());
        (self.context, self.backlog) = (result.context, statement.extension.backlog);
        self.movements_digest = chain_movements(self.movements_digest, &movements);
        require(self.movements_digest == statement.movements_digest, "deposits and withdrawals")?;
        require(self.balances.apply_batch(&movements, &statement).is_ok(), "opening balances")?;
        describe_movements(&self.header.directory, &movements, &statement)
            .for_each(|line| self.movement_lines.add_line(&line));
        self.trades.apply_batch(&self.header, &statement, (&trades, has_all_trades), |line| {
            self.trade_lines.add_line(&line);
            Ok(())
        })
    }

    /// Must follow the last batch.
    pub fn compare_document(
        self,
        document: &Document,
    ) -> Result<VerificationReport, VerificationError> {
        let (daily, ProofHeader { directory, member, .. }) = (&document.summary, &self.header);
        let ((first_batch, date), (last_batch, settlement_digest)) =
            self.start.zip(self.last_link).ok_or(VerificationError::Mismatch("batch ids"))?;
        let balances = self.balances.describe_balances(directory);
        let counterparties = self.balances.describe_counterparties(directory);
        let are_balances_equal = |is_equal: fn(&BalanceLine, &BalanceLine) -> bool| {
            balances.iter().zip(&daily.balances).all(|(left, right)| is_equal(left, right))
        };
        let has_names = directory.is_valid(self.context, self.genesis)
            && (daily.member_id, &daily.bic) == (member.0, &directory.get_bic(*member))
            && daily.counterparties == counterparties
            && are_balances_equal(|left, right| left.asset == right.asset);
        require(has_names, "names")?;
        require(
            are_balances_equal(|left, right| left.opening == right.opening),
            "opening balances",
        )?;
        require(document.movements == self.movement_lines, "movements")?;
        require(daily.balances == balances, "closing balances")?;
        require(
            self.is_series_started
                && [daily.first_batch, daily.last_batch] == [first_batch.0, last_batch.0],
            "batch ids",
        )?;
        require(daily.date == date.to_string(), "dates")?;
        require(daily.is_complete == self.is_complete && !self.are_fails_due, "batch ids")?;
        require(!self.is_complete || document.pending.is_some(), "pending trades")?;
        let has_all_trades = !self.trades.has_unlisted_trades;
        require(
            document.trades == self.trade_lines && daily.has_all_trades == has_all_trades,
            "trades",
        )?;
        require(
            self.context.is_none() || self.backlog == self.trades.summarise_pending(),
            "pending trades",
        )?;
        if let Some(stated) = &document.pending {
            let mut pending = SectionDigest::default();
            let result = self
                .trades
                .iter_pending(&self.header)
                .try_for_each(|line| line.map(|line| pending.add_line(&line)));
            require(result.is_ok() && pending == *stated, "pending trades")?;
        }
        let certified_assets = self.balances.list_certified_assets();
        let uncertified = balances
            .into_iter()
            .filter(|line| !certified_assets.contains(&kairn_protocol::AssetId(line.asset_id)));
        Ok(VerificationReport {
            member_id: member.0,
            date: daily.date.clone(),
            first_batch: first_batch.0,
            last_batch: last_batch.0,
            settlement_digest,
            is_complete: self.is_complete,
            gaps: self.gaps,
            certified_bic: self.context.map(|_| daily.bic.clone()),
            history_epoch: self.context.map(|context| U64(context.epoch.0)),
            is_start_certified: self.header.previous.is_some() || first_batch == BatchId::FIRST,
            movement_count: self.movement_lines.line_count,
            trade_count: self.trade_lines.line_count,
            pending_count: document.pending.as_ref().map(|pending| pending.line_count),
            are_trades_certified: self.trades.uncertified_batch_count == 0,
            uncertified_child_count: self.trades.count_orphans(),
            fail_count: self.trades.fails.len(),
            certified_balance_count: certified_assets.len(),
            uncertified_assets: uncertified.map(|line| line.asset).collect(),
        })
    }
}
