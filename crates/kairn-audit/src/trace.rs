//! The history of one trade id, collected while the audit passes over it.

use std::collections::BTreeMap;

use kairn_protocol::{
    BatchId, BatchReport, Certificate, Digest, Instruction, LogIndex, MemberId, OptionalTerms,
    PublicKey, RollReason, Signature, SplitChild, Trade, TradeAck, TradeDate, TradeId, TradeKind,
    TradeNumber, TradeSplit,
};
use serde::Serialize;

use crate::{Auditor, chunk::DecodedCommand};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TraceEntry {
    pub log_index: LogIndex,
    /// Tells apart the trades that share the id. A rejected submission has none.
    pub trade_number: Option<TradeNumber>,
    #[serde(flatten)]
    pub step: TradeStep,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "step", rename_all = "snake_case")]
pub enum TradeStep {
    Submitted(Box<Submission>),
    /// `member` is a BIC.
    Instructed {
        member: String,
        instruction: Instruction,
    },
    /// The trade now waits for a second submission, or no longer does.
    MatchChanged {
        is_matched: bool,
    },
    /// The later steps of the two children are in the trace too.
    Split {
        children: [SplitChild; 2],
    },
    CancelledWithPredecessor,
    CancelledByRetirement,
    Frozen {
        batch_id: BatchId,
    },
    Rolled {
        batch_id: BatchId,
        buyer_reason: RollReason,
        seller_reason: RollReason,
    },
    /// The trade rolled again without a retry, for the same reasons as before.
    Carried {
        batch_id: BatchId,
    },
    /// A cancelled trade settles together with its linked opposite trade, with no movement.
    Settled {
        is_cancelled: bool,
        settlement_digest: Digest,
        certificate: Box<Certificate>,
    },
}

impl TradeStep {
    pub(crate) fn build_settled(report: &BatchReport, is_cancelled: bool) -> Self {
        Self::Settled {
            is_cancelled,
            settlement_digest: report.certificate.result.compute_digest(),
            certificate: Box::new(report.certificate.clone()),
        }
    }
}

/// One row of a signed trade group. Members are BICs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Submission {
    pub trade_date: String,
    pub submitter: String,
    pub buyer: String,
    pub seller: String,
    pub isin: String,
    pub quantity: u64,
    pub amount: u64,
    /// The terms that differ from a plain trade's, by the names of their columns.
    #[serde(flatten)]
    pub optional_terms: BTreeMap<&'static str, String>,
    pub ack: TradeAck,
    pub sequence: u64,
    /// The digest of the whole group, which `signature` signs with `key`.
    pub command_digest: Digest,
    pub signature: Signature,
    pub key: PublicKey,
}

#[derive(Default)]
pub(crate) struct Trace {
    pub(crate) trade_id: Option<TradeId>,
    /// The trades accepted under `trade_id`: at most one per trade date and party, and their descendants.
    numbers: Vec<TradeNumber>,
    pub(crate) entries: Vec<TraceEntry>,
}

impl Trace {
    #[inline]
    pub(crate) fn is_traced_id(&self, trade_id: &TradeId) -> bool {
        self.trade_id.as_ref() == Some(trade_id)
    }

    /// Records a step if the trade with `number` is traced.
    #[inline]
    pub(crate) fn record_trade(
        &mut self,
        log_index: LogIndex,
        number: TradeNumber,
        build_step: impl FnOnce() -> TradeStep,
    ) {
        if self.numbers.contains(&number) {
            self.entries.push(TraceEntry {
                log_index,
                trade_number: Some(number),
                step: build_step(),
            });
        }
    }

    /// The children of a traced trade are traced too.
    pub(crate) fn record_split(
        &mut self,
        log_index: LogIndex,
        TradeSplit { parent, children }: TradeSplit,
    ) {
        self.record_trade(log_index, parent, || TradeStep::Split { children });
        if self.numbers.contains(&parent) {
            self.numbers.extend(children.map(|child| child.number));
        }
    }

    /// Records the step that `find_step` returns for each traced trade, if any.
    pub(crate) fn record_trades(
        &mut self,
        log_index: LogIndex,
        find_step: impl Fn(TradeNumber) -> Option<TradeStep>,
    ) {
        self.entries.extend(self.numbers.iter().filter_map(|&number| {
            Some(TraceEntry { log_index, trade_number: Some(number), step: find_step(number)? })
        }));
    }
}

fn name_terms(terms: &OptionalTerms) -> BTreeMap<&'static str, String> {
    let kind = (terms.kind != TradeKind::Dvp).then(|| format!("{:?}", terms.kind).to_lowercase());
    let fields = [
        ("settlement_date", terms.settlement_date.map(|date| date.to_string())),
        ("kind", kind),
        ("after", terms.after.map(|(_, trade_id)| trade_id.to_string())),
        ("after_trade_date", terms.after.map(|(date, _)| date.to_string())),
        ("allows_partial", terms.allows_partial.then(|| true.to_string())),
    ];
    fields.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
}

impl Auditor {
    pub(crate) fn trace_submission(
        &mut self,
        trade_date: TradeDate,
        (submitter, trade, optional_terms): (MemberId, &Trade, Option<&OptionalTerms>),
        ack: TradeAck,
        decoded: &DecodedCommand,
    ) {
        let directory = &self.directory;
        let command = &decoded.recorded.command;
        let to_name = |name: Option<&String>| name.map_or("(unknown)", String::as_str).to_owned();
        let [submitter, buyer, seller] = [submitter, trade.buyer, trade.seller]
            .map(|member| to_name(directory.bics.get(member.to_index())));
        let submission = Submission {
            trade_date: trade_date.to_string(),
            submitter,
            buyer,
            seller,
            isin: to_name(directory.assets.get(trade.instrument.to_index()).map(|(isin, _)| isin)),
            quantity: trade.quantity,
            amount: trade.amount,
            optional_terms: optional_terms.map(name_terms).unwrap_or_default(),
            ack,
            sequence: command.sequence,
            command_digest: command.compute_digest(self.chain.network_id),
            signature: command.signature,
            key: directory.get_key(command.signer).expect("the signer was authenticated"),
        };
        if let TradeAck::Accepted(number) = ack {
            self.trace.numbers.push(number);
        }
        let trade_number = match ack {
            TradeAck::Accepted(number) | TradeAck::Duplicate(number) => Some(number),
            TradeAck::Rejected(_) => None,
        };
        let (log_index, step) = (self.log_position.0, TradeStep::Submitted(Box::new(submission)));
        self.trace.entries.push(TraceEntry { log_index, trade_number, step });
    }
}
