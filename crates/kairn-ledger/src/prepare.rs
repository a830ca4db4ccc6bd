//! The stateless work on a log entry, which can run on any thread ahead of `Admission`.

mod lookup_parties;
mod rows;

use std::{hash::BuildHasher, sync::Arc};

use hashbrown::{DefaultHashBuilder, HashTable};
use kairn_protocol::{
    BatchId, Capability, Command, Digest, Entry, HistoryEpochId, LogIndex, PERMANENT_DATE,
    PayloadParts, Principal, PublicKey, Rejection, RequestVersion, Rules, SettleEntry, Signature,
    SignedCommand, TradeDate, TradeGroup, TradeId, TradeKey, TradeReference, TradeTerms,
    limits::{MAX_COMMAND_BYTES, MAX_GROUP_TRADES},
    prefetch_start, verify_signatures,
};

pub(crate) use self::{
    lookup_parties::{LookupParties, for_each_row},
    rows::{PreparedRowGroup, RowContent, RowTerms},
};
use crate::{
    Directory, FinalTotals,
    index_keys::{ContentHash, compute_reference_key, compute_request_key},
};

/// The usual size of an encoded trade row, rounded down. It only sizes buffers.
const TYPICAL_ROW_BYTES: usize = 24;
const UNDECODABLE_PAYLOAD: &str = "the payload is not an encoded command";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignatureCheck {
    Verify,
    /// Accepts any signature. Only for commands that the calling process built itself.
    Skip,
}

/// An [`Entry`] that is ready for [`crate::Admission::apply`].
#[derive(Debug)]
pub struct PreparedEntry {
    pub(crate) body: PreparedBody,
    pub(crate) lookups: Vec<(TradeDate, TradeKey)>,
    /// One for each of `lookups`.
    pub(crate) lookup_parties: Vec<LookupParties>,
}

impl PreparedEntry {
    /// Returns the distinct trade ids, request keys and deposit references of the entry. The caller
    /// looks each up in the trade-id index, after it has inserted the records of all earlier entries.
    pub fn lookups(&self) -> &[(TradeDate, TradeKey)] {
        &self.lookups
    }

    /// Gives a `Settle` the totals that [`crate::Admission::find_awaited_close`] asks for.
    pub fn set_final_totals(&mut self, totals: Arc<FinalTotals>) {
        if let PreparedBody::Settle(_, final_totals) = &mut self.body {
            *final_totals = Some(totals);
        }
    }
}

#[derive(Debug)]
pub(crate) enum PreparedBody {
    Commands(Vec<PreparedCommand>),
    Freeze { batch_id: BatchId, time_ms: u64 },
    CloseFunding { batch_id: BatchId },
    Settle(Box<SettleEntry>, Option<Arc<FinalTotals>>),
    BeginEpoch { id: HistoryEpochId, first_index: LogIndex, last_settled: BatchId },
    ReportDate(TradeDate),
}

#[derive(Debug)]
pub(crate) struct PreparedCommand {
    pub signed: SignedCommand,
    pub digest: Digest,
    pub payload: Result<Payload, Rejection>,
    /// The first rules whose replicas can decode the payload.
    pub required_rules: Rules,
    signature_status: SignatureStatus,
    /// The key under which the log entry holds this replica's tag of the command.
    endorsed_key: Option<PublicKey>,
}

#[derive(Clone, Copy, Debug)]
enum SignatureStatus {
    Trusted,
    Unchecked,
    Checked { key: PublicKey, is_valid: bool },
}

impl PreparedCommand {
    /// Gives the command the outcome that it has on a replica that cannot decode it.
    pub fn discard_payload(&mut self) {
        self.payload = Err(Rejection::Invalid(UNDECODABLE_PAYLOAD.to_owned()));
    }

    /// Leaves a discarded payload.
    pub fn take_payload(&mut self) -> Result<Payload, Rejection> {
        std::mem::replace(&mut self.payload, Err(Rejection::Invalid(String::new())))
    }

    /// Returns the command, unless it is a trade group or malformed.
    pub fn get_command(&self) -> Option<&Command> {
        match &self.payload {
            Ok(Payload::Other(other)) => Some(&other.command),
            _ => None,
        }
    }

    /// Verifies the signature again only if it was not checked against `expected_key`.
    pub fn is_signed_by(&self, expected_key: PublicKey, rules: Rules) -> bool {
        match self.signature_status {
            _ if !rules.has(Capability::MandatorySignatures)
                && self.endorsed_key == Some(expected_key) =>
            {
                true
            }
            SignatureStatus::Trusted => true,
            SignatureStatus::Checked { key, is_valid } if key == expected_key => is_valid,
            _ => expected_key.verify(&self.digest, &self.signed.signature),
        }
    }
}

#[derive(Debug)]
pub(crate) enum Payload {
    Trades(PreparedGroup),
    Rows(PreparedRowGroup),
    /// Any command but a trade group.
    Other(Box<OtherCommand>),
}

impl Payload {
    /// Returns the only epoch in which the command may apply.
    pub fn get_history_epoch(&self) -> Option<HistoryEpochId> {
        match self {
            Self::Trades(group) => group.history_epoch,
            Self::Rows(group) => group.history_epoch,
            Self::Other(command) => command.history_epoch,
        }
    }
}

#[derive(Debug)]
pub(crate) struct OtherCommand {
    pub command: Command,
    pub request_key: Option<PermanentLookup>,
    pub history_epoch: Option<HistoryEpochId>,
    /// One for each row of a `DepositOnce`.
    pub references: Vec<PermanentLookup>,
    /// For each [`TradeReference::Id`] of an `InstructTrades`, its index in [`PreparedEntry::lookups`].
    pub id_lookups: Vec<u32>,
    pub version: Option<RequestVersion>,
}

impl OtherCommand {
    /// Returns what orders the command against others of its subject. Only members have versions.
    pub fn get_version(&self, signer: Principal, sequence: u64) -> u64 {
        self.version
            .filter(|_| matches!(signer, Principal::Member(_)))
            .map_or(sequence, |version| version.0)
    }
}

/// One use of a request key or of a deposit reference.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PermanentLookup {
    /// The key's index in [`PreparedEntry::lookups`].
    pub lookup_index: u32,
    pub content_hash: ContentHash,
}

#[derive(Debug)]
pub(crate) struct PreparedGroup {
    pub trade_date: TradeDate,
    /// `None` stands for a row with an invalid trade id.
    pub rows: Vec<Option<PreparedRow>>,
    pub holds_conflicts: bool,
    pub adds_no_trade: bool,
    pub history_epoch: Option<HistoryEpochId>,
}

#[derive(Debug)]
pub(crate) struct PreparedRow {
    pub trade_id: TradeId,
    pub terms: TradeTerms,
    /// That of rules 4.
    pub terms_hash: u64,
    /// `Admission` sets this if it accepts the row under a matched agreement.
    pub is_unmatched: bool,
    /// `Admission` sets this if it accepts the row: whether the submitter and its counterparty held the id.
    pub is_held_by: [bool; 2],
    /// The trade's index in [`PreparedEntry::lookups`].
    pub lookup_index: u32,
}

/// Prepares one entry; see [`prepare_entries`].
pub fn prepare_entry(entry: Entry, directory: &Directory, check: SignatureCheck) -> PreparedEntry {
    prepare_entries(vec![entry], directory, check).remove(0)
}

/// Prepares `entries`, and verifies all their signatures in one batch.
///
/// `directory` may be out of date: that costs time in `Admission`, and never changes a result.
pub fn prepare_entries(
    entries: Vec<Entry>,
    directory: &Directory,
    check: SignatureCheck,
) -> Vec<PreparedEntry> {
    let mut prepared: Vec<_> =
        entries.into_iter().map(|entry| decode_entry(entry, directory, check)).collect();
    if check == SignatureCheck::Verify {
        check_signatures(&mut prepared, directory, |_, _, _| None, |it, _| verify_signatures(it));
    }
    prepared
}

/// Like [`prepare_entries`], but before rules 5 a signature also counts as valid under the key that
/// `find_endorsed_key` returns for it. That takes the indexes of the entry and of its command, the digest and the signature.
///
/// `verify_items` must return the verdicts of [`verify_signatures`]. It also gets the same indexes and the signer of each item.
pub fn prepare_endorsed_entries(
    entries: Vec<Entry>,
    directory: &Directory,
    find_endorsed_key: impl Fn([usize; 2], Digest, Signature) -> Option<PublicKey>,
    verify_items: impl FnOnce(
        &[(PublicKey, Digest, Signature)],
        &[([usize; 2], Principal)],
    ) -> Vec<bool>,
) -> Vec<PreparedEntry> {
    let decode = |entry| decode_entry(entry, directory, SignatureCheck::Verify);
    let mut prepared: Vec<_> = entries.into_iter().map(decode).collect();
    check_signatures(&mut prepared, directory, find_endorsed_key, verify_items);
    prepared
}

fn check_signatures(
    entries: &mut [PreparedEntry],
    directory: &Directory,
    find_endorsed_key: impl Fn([usize; 2], Digest, Signature) -> Option<PublicKey>,
    verify_items: impl FnOnce(
        &[(PublicKey, Digest, Signature)],
        &[([usize; 2], Principal)],
    ) -> Vec<bool>,
) {
    let (mut items, mut signers, mut statuses) = (Vec::new(), Vec::new(), Vec::new());
    for (entry_index, entry) in entries.iter_mut().enumerate() {
        let PreparedBody::Commands(commands) = &mut entry.body else { continue };
        for (command_index, command) in commands.iter_mut().enumerate() {
            let (digest, signature) = (command.digest, command.signed.signature);
            // This ignores `directory`, so that a replay with an older one gives the same result.
            command.endorsed_key =
                find_endorsed_key([entry_index, command_index], digest, signature);
            if let Some(key) = directory.get_key(command.signed.signer) {
                items.push((key, digest, signature));
                signers.push(([entry_index, command_index], command.signed.signer));
                statuses.push(&mut command.signature_status);
            }
        }
    }
    for ((status, item), is_valid) in
        statuses.into_iter().zip(&items).zip(verify_items(&items, &signers))
    {
        *status = SignatureStatus::Checked { key: item.0, is_valid };
    }
}

fn decode_entry(entry: Entry, directory: &Directory, check: SignatureCheck) -> PreparedEntry {
    let (mut lookups, mut lookup_parties) = (Vec::new(), Vec::new());
    let body = match entry {
        Entry::Freeze { batch_id, time_ms } => PreparedBody::Freeze { batch_id, time_ms },
        Entry::CloseFunding { batch_id } => PreparedBody::CloseFunding { batch_id },
        Entry::Settle(settle) => PreparedBody::Settle(settle, None),
        Entry::BeginEpoch { id, first_index, last_settled } => {
            PreparedBody::BeginEpoch { id, first_index, last_settled }
        }
        Entry::ReportDate(date) => PreparedBody::ReportDate(date),
        Entry::Commands(commands) => {
            let groups = commands.iter().filter(|command| command.is_trade_group());
            let group_bytes: usize = groups.map(|command| command.payload.len()).sum();
            let mut table = LookupTable::with_capacity(group_bytes / TYPICAL_ROW_BYTES);
            let signature_status = match check {
                SignatureCheck::Verify => SignatureStatus::Unchecked,
                SignatureCheck::Skip => SignatureStatus::Trusted,
            };
            let commands = commands.into_iter().map(|signed| {
                let (required_rules, payload) = decode_payload(&signed, &mut table);
                PreparedCommand {
                    digest: signed.compute_digest(directory.network_id()),
                    payload: payload.map_err(Rejection::Invalid),
                    required_rules,
                    signed,
                    signature_status,
                    endorsed_key: None,
                }
            });
            let commands = Vec::from_iter(commands);
            lookups = table.lookups;
            lookup_parties = LookupParties::collect_parties(&commands, lookups.len());
            PreparedBody::Commands(commands)
        }
    };
    PreparedEntry { body, lookups, lookup_parties }
}

/// Also returns [`PreparedCommand::required_rules`]. The error texts enter event streams, so they
/// must not depend on a library's version.
fn decode_payload(
    signed: &SignedCommand,
    table: &mut LookupTable,
) -> (Rules, Result<Payload, String>) {
    if signed.payload.len() > MAX_COMMAND_BYTES {
        return (Rules::FIRST, Err(format!("the payload exceeds {MAX_COMMAND_BYTES} bytes")));
    }
    let Ok(parts) = signed.decode_parts() else {
        return (Rules::FIRST, Err(UNDECODABLE_PAYLOAD.to_owned()));
    };
    let (request_key, required_rules) = (parts.get_effective_key(), parts.get_required_rules());
    let PayloadParts { command, holds_conflicts, adds_no_trade, history_epoch, version, .. } =
        parts;
    let mut id_lookups = Vec::new();
    let deposits = match &command {
        Command::SubmitTrades(group) => {
            let trade_date = group.trade_date;
            let group = decode_rows(group, table).map(|rows| PreparedGroup {
                trade_date,
                rows,
                holds_conflicts,
                adds_no_trade,
                history_epoch,
            });
            return (required_rules, group.map(Payload::Trades));
        }
        Command::SubmitRows(group) if let Principal::Member(submitter) = signed.signer => {
            let add_lookup = |date, key| table.insert(date, key);
            let group = PreparedRowGroup::decode(group, submitter, history_epoch, add_lookup);
            return (required_rules, group.map(Payload::Rows));
        }
        Command::InstructTrades(items) => {
            id_lookups.extend(items.iter().filter_map(|(reference, _)| match *reference {
                TradeReference::Id(date, id) => Some(table.insert(date, id.compute_key())),
                TradeReference::Number(_) => None,
            }));
            &[]
        }
        Command::DepositOnce(deposits) => &deposits[..],
        _ => &[],
    };
    let mut add_lookup = |key, content_hash| PermanentLookup {
        lookup_index: table.insert(PERMANENT_DATE, key),
        content_hash,
    };
    let request_key = request_key.map(|it| {
        add_lookup(
            compute_request_key(signed.signer, it.key),
            ContentHash::from_request(it.request),
        )
    });
    let references = deposits.iter().map(|row| {
        add_lookup(
            compute_reference_key(signed.signer, &row.reference),
            ContentHash::from_deposit(&row.deposit),
        )
    });
    let references = references.collect();
    (
        required_rules,
        Ok(Payload::Other(Box::new(OtherCommand {
            command,
            request_key,
            history_epoch,
            references,
            id_lookups,
            version,
        }))),
    )
}

fn decode_rows(
    group: &TradeGroup,
    table: &mut LookupTable,
) -> Result<Vec<Option<PreparedRow>>, String> {
    let mut rows = Vec::with_capacity(group.rows.len() / TYPICAL_ROW_BYTES + 1);
    for row in group.iter_rows() {
        let row = row.map_err(|_| format!("row {} is not an encoded trade", rows.len()))?;
        if rows.len() == MAX_GROUP_TRADES {
            return Err(format!("the group has more than {MAX_GROUP_TRADES} trades"));
        }
        let terms = row.terms;
        let prepared = rows.push_mut(Some(PreparedRow {
            trade_id: TradeId::PLACEHOLDER,
            terms,
            terms_hash: 0,
            is_unmatched: false,
            is_held_by: [false; 2],
            lookup_index: 0,
        }));
        if !prepared
            .as_mut()
            .is_some_and(|it| it.trade_id.set_parts(&group.id_prefix, row.id_suffix))
        {
            *prepared = None;
        }
    }
    for row in rows.iter_mut().flatten() {
        let key = row.trade_id.compute_key();
        row.lookup_index = table.insert(group.trade_date, key);
        row.terms_hash = key.summarize_terms(&row.terms);
    }
    Ok(rows)
}

/// Gives repeats of a trade within one entry the same index, so that `Admission` detects them
/// without a hash table of its own.
struct LookupTable {
    lookups: Vec<(TradeDate, TradeKey)>,
    /// Indexes into `lookups`: four bytes each, so that the table stays in the cache.
    indexes: HashTable<u32>,
    hasher: DefaultHashBuilder,
}

impl LookupTable {
    fn with_capacity(capacity: usize) -> Self {
        Self {
            lookups: Vec::with_capacity(capacity),
            indexes: HashTable::with_capacity(capacity),
            hasher: DefaultHashBuilder::default(),
        }
    }

    #[inline(always)]
    fn insert(&mut self, trade_date: TradeDate, key: TradeKey) -> u32 {
        let Self { lookups, indexes, hasher } = self;
        let lookup = (trade_date, key);
        let hash = hasher.hash_one(lookup);
        if let Some(index) = indexes.find(hash, |index| lookups[*index as usize] == lookup) {
            return *index;
        }
        let index = lookups.len() as u32;
        indexes.insert_unique(hash, index, |index| hasher.hash_one(lookups[*index as usize]));
        prefetch_start(lookups.spare_capacity_mut().get(16..17).unwrap_or_default());
        lookups.push(lookup);
        index
    }
}
