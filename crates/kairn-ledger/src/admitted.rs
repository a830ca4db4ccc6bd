//! What `Admission` passes to `Settlement`, and what both answer to signers.

use kairn_protocol::{
    AssetAction, AssetAmount, AssetId, BatchAuthorisation, BatchContext, BatchId, BusinessDay,
    Capability, Certificate, CertificateChain, Deposit, Digest, HistoryEpoch, Instruction,
    InstructionOutcome, MemberId, Outcome, Principal, PublicKey, ReplicaKey, RowResult, Rules,
    SignedCommand, SplitRequest, TradeAcks, TradeDate, TradeKey, TradeNumber,
};

use crate::{
    book_change::{BookChange, PartyInstruction},
    prepare::{PreparedGroup, PreparedRowGroup, RowTerms},
};

/// The answer to one command of an entry. Each command gets exactly one, from either stage.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply {
    pub index_in_entry: u32,
    pub signer: Principal,
    pub sequence: u64,
    /// See [`SignedCommand::compute_digest`].
    pub command_digest: Digest,
    pub outcome: Outcome,
}

/// An entry that `Admission` has applied. It holds all that `Settlement` needs to know.
#[derive(Debug)]
pub struct AdmittedEntry(pub(crate) AdmittedBody);

impl AdmittedEntry {
    /// Returns the number of trade rows, as a measure of the entry's size in a queue.
    pub fn count_trades(&self) -> usize {
        let row_counts = self.iter_admitted_rows().map(|rows| rows.group.count_rows());
        self.iter_groups().map(|group| group.rows.len()).chain(row_counts).sum()
    }

    /// Returns the counterparty of each trade that this entry accepted under a matched agreement.
    pub fn iter_unmatched_counterparties(&self) -> impl Iterator<Item = MemberId> {
        let rows = self.iter_groups().flat_map(|group| group.rows.iter().flatten());
        let accepted = self.iter_admitted_rows().flat_map(AdmittedRows::iter_accepted);
        let terms = rows.filter(|row| row.is_unmatched).map(|row| row.terms);
        terms
            .chain(accepted.filter(|it| it.is_unmatched).map(|it| it.row.terms))
            .map(|it| it.counterparty)
    }

    /// Returns the submitter of each group with a row whose answer the member's node completes from its books.
    pub fn iter_waiting_submitters(&self) -> impl Iterator<Item = MemberId> {
        self.iter_admitted_rows().filter(|it| it.needs_books).map(|it| it.submitter)
    }

    /// Returns the signer of each command that consumed its sequence or repeated one. Other entries have none.
    pub fn iter_signers(&self) -> impl Iterator<Item = Principal> {
        self.get_commands().iter().map(|command| command.signed.signer)
    }

    pub fn is_freeze(&self) -> bool {
        matches!(self.0, AdmittedBody::Freeze(_))
    }

    fn get_commands(&self) -> &[AdmittedCommand] {
        match &self.0 {
            AdmittedBody::Commands(commands) => commands,
            _ => &[],
        }
    }

    fn iter_admitted_rows(&self) -> impl Iterator<Item = &AdmittedRows> {
        self.get_commands().iter().filter_map(|command| match &command.action {
            Action::Decided(_, Effect::Rows(rows)) => Some(&**rows),
            _ => None,
        })
    }

    fn iter_groups(&self) -> impl Iterator<Item = &PreparedGroup> {
        self.get_commands().iter().filter_map(|command| match &command.action {
            Action::Decided(_, Effect::Trades(_, group))
            | Action::Conflicts(ConflictingGroup { group, .. }) => Some(group),
            _ => None,
        })
    }

    /// Returns whether `Settlement` has nothing to do for this entry.
    pub fn is_empty(&self) -> bool {
        matches!(&self.0, AdmittedBody::Commands(commands) if commands.is_empty())
    }

    /// Returns whether this is a `Settle` that applied and asks for a snapshot.
    pub fn is_snapshot_due(&self) -> bool {
        matches!(&self.0, AdmittedBody::Settle(settle) if settle.is_snapshot_due)
    }
}

/// A control entry appears here only if it applied; an ignored one is an empty list of commands.
#[derive(Debug)]
pub(crate) enum AdmittedBody {
    Commands(Vec<AdmittedCommand>),
    Freeze(AdmittedFreeze),
    CloseFunding(AdmittedClose),
    Settle(Box<AdmittedSettle>),
    BeginEpoch { epoch: HistoryEpoch, rules: Rules },
    ReportDate(TradeDate),
}

#[derive(Debug)]
pub(crate) struct AdmittedFreeze {
    pub batch_id: BatchId,
    pub time_ms: u64,
    pub close_time_ms: u64,
    /// `None` from rules 4, whose batches carry the backlog.
    pub retry_rules: Option<RetryRules>,
    /// The rules that become active with this entry, if members are told of them.
    pub activated_rules: Option<u32>,
    /// Whether the batch collected its trades under rules 4 or later.
    pub certifies_trades: bool,
    pub rules: Rules,
    /// From rules 6: the unmatched trades that have waited too long for `Admission` to keep them.
    pub hand_overs: Vec<BookChange>,
    pub business_day: Option<BusinessDay>,
    /// From rules 6: the latest settlement date that is due.
    pub due_date: TradeDate,
    pub index_floor: TradeDate,
}

/// How one batch retries rolled trades before rules 4.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RetryRules {
    pub max_count: usize,
    /// Whether a large backlog is retried with few of the absent members' trades.
    pub limits_absent_members: bool,
}

impl RetryRules {
    pub fn new(directory: &crate::Directory, batch_id: BatchId) -> Option<Self> {
        let rules = directory.get_rules(batch_id);
        (!rules.has(Capability::CarriedBacklog)).then(|| Self {
            max_count: directory.parameters().max_retry_trades as usize,
            limits_absent_members: rules.has(Capability::AbsentRetryLimit),
        })
    }
}

#[derive(Debug)]
pub(crate) struct AdmittedClose {
    pub batch_id: BatchId,
    pub is_readmission_enabled: bool,
    /// See [`kairn_protocol::SettleEntry::backlog`].
    pub lists_backlog_changes: bool,
    pub rules: Rules,
    /// The rules of the batch before.
    pub previous_rules: Rules,
    pub next_signers: Vec<ReplicaKey>,
    pub context: Option<BatchContext>,
    /// Those of the members that may withdraw, in ascending order of member.
    pub sweep_thresholds: Vec<(MemberId, u64)>,
}

#[derive(Debug)]
pub(crate) struct AdmittedSettle {
    pub certificate: Certificate,
    /// The chain that ends with `certificate`.
    pub chain: CertificateChain,
    pub is_snapshot_due: bool,
}

#[derive(Debug)]
pub(crate) struct AdmittedCommand {
    pub index_in_entry: u32,
    pub signed: SignedCommand,
    pub digest: Digest,
    pub rules: Rules,
    /// See [`kairn_protocol::CommandFields::version`].
    pub version: u64,
    pub action: Action,
}

impl AdmittedCommand {
    /// Returns the version, if the rules order commands.
    pub fn get_ordered_sequence(&self) -> Option<u64> {
        self.rules.has(Capability::CommandOrder).then_some(self.version)
    }

    pub fn build_reply(&self, outcome: Outcome) -> Reply {
        Reply {
            index_in_entry: self.index_in_entry,
            signer: self.signed.signer,
            sequence: self.signed.sequence,
            command_digest: self.digest,
            outcome,
        }
    }
}

#[derive(Debug)]
pub(crate) enum Action {
    /// `Admission` has answered. `Settlement` records the command and applies the effect.
    Decided(Outcome, Effect),
    /// The command is well-formed and permitted, and its outcome depends on `Settlement`.
    Deferred(Request),
    /// A repeat of a deferred command, whose outcome `Settlement` has stored.
    Repeated,
    Conflicts(ConflictingGroup),
    /// A repeat of [`Self::Conflicts`], with the same `acks`.
    RepeatedConflicts(TradeAcks),
}

#[derive(Debug)]
pub(crate) enum Effect {
    None,
    /// A submitter's group. The outcome tells which rows were accepted.
    Trades(MemberId, PreparedGroup),
    Rows(Box<AdmittedRows>),
    /// From rules 6: the member's node implements the active rules.
    SetUpgraded(MemberId),
    /// The signing keys of new members, in order of id.
    AdmitMembers {
        keys: Vec<PublicKey>,
        is_recovering: bool,
    },
    SetSuspended(MemberId, bool),
    /// It also suspends the member.
    DeclareDefault(MemberId),
    ReportReady(MemberId),
    RevokeAuthorisations(MemberId),
    SetFundingEnabled(MemberId, bool),
    AnnouncePause {
        is_paused: bool,
    },
    /// `hand_overs` has the unmatched trades of the instruments that `action` retires.
    ServiceAssets {
        action: AssetAction,
        assets: Vec<AssetId>,
        hand_overs: Vec<BookChange>,
    },
}

#[derive(Debug)]
pub(crate) enum Request {
    Deposit(Vec<Deposit>),
    DepositOnce(Vec<BoundDeposit>),
    Withdraw(MemberId, AssetAmount),
    Authorise(MemberId, Vec<AssetAmount>),
    Revoke(MemberId, AssetId),
    AuthoriseBatch {
        member: MemberId,
        authorisation: BatchAuthorisation,
        is_automatic: bool,
    },
    Instruct(MemberId, TradeNumber, Instruction),
    InstructEach(MemberId, Vec<TradeNumber>, Instruction),
    RequireMatch(MemberId, Vec<TradeNumber>),
    InstructTrades {
        hand_overs: Vec<BookChange>,
        items: Vec<RoutedInstruction>,
    },
    MatchTrades(Vec<BookChange>),
    /// The items have two numbers each, from `first_number` on.
    SplitTrades {
        party: MemberId,
        hand_overs: Vec<BookChange>,
        items: Vec<SplitRequest>,
        first_number: TradeNumber,
    },
}

#[derive(Debug)]
pub(crate) enum RoutedInstruction {
    Decided(InstructionOutcome),
    /// `Settlement` decides the outcome.
    Forwarded(PartyInstruction),
}

/// A group of rules 6 that applied.
#[derive(Debug)]
pub(crate) struct AdmittedRows {
    pub submitter: MemberId,
    pub group: PreparedRowGroup,
    /// Whether [`Self::needs_books`] holds for any row.
    pub needs_books: bool,
    /// The number of the first accepted row. The others follow it.
    pub first_number: TradeNumber,
    /// For each accepted row: its index in [`PreparedRowGroup::terms_rows`], and whether it is unmatched.
    pub accepted: Vec<(u32, bool)>,
    /// In the order of the rows that caused them.
    pub changes: Vec<BookChange>,
}

pub(crate) struct AcceptedRow<'a> {
    pub row: &'a RowTerms,
    pub number: TradeNumber,
    pub is_unmatched: bool,
}

impl AdmittedRows {
    /// Returns whether the member's node completes the answer for a row with `result` from its books.
    #[inline]
    pub fn needs_books(result: &RowResult) -> bool {
        use kairn_protocol::TradeRejection::{ConflictingTerms, DateOutsideWindow};
        matches!(result, RowResult::Rejected(ConflictingTerms | DateOutsideWindow))
    }

    #[inline]
    pub fn iter_accepted(&self) -> impl Iterator<Item = AcceptedRow<'_>> {
        let numbers = (self.first_number.0..).map(TradeNumber);
        self.accepted.iter().zip(numbers).map(|(&(index, is_unmatched), number)| AcceptedRow {
            row: &self.group.terms_rows[index as usize],
            number,
            is_unmatched,
        })
    }
}

/// A group with rows that may hold a trade. Only `Settlement` knows whether they do.
#[derive(Debug)]
pub(crate) struct ConflictingGroup {
    pub submitter: MemberId,
    pub group: PreparedGroup,
    pub acks: TradeAcks,
    /// For each such row, its index in `acks.exceptions` and the trade.
    pub conflicts: Vec<(u16, TradeNumber)>,
}

/// A deposit whose reference is bound to it.
#[derive(Debug)]
pub(crate) struct BoundDeposit {
    pub deposit: Deposit,
    pub reference_key: TradeKey,
    /// Whether this command bound the reference.
    pub is_new: bool,
}
