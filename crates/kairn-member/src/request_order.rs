//! Orders the back office's requests by when they began, not by when the node signs them.
//!
//! The ledger orders commands by sequence, but a request that is delayed in transit or in the node gets
//! its sequence late. So each request has a [`Position`], which the node issued before the request was
//! sent. The node records the position of each change that it signs, and signs no change over a later one.

use std::{
    fmt,
    hash::Hash,
    str::FromStr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use kairn_protocol::{
    AssetId, BatchId, Command, Digest, Instruction, MemberId, NodeEpoch, TradeDate, TradeId,
    TradeKey,
};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    MemberError,
    recent_submissions::{RecentSubmissions, RecordedSubmission},
};

/// A [`ChangeTable`] above this size evicts its older half. The other half must hold the changes of
/// the largest instruction, because all its requests have one token.
const MAX_RECORDED_CHANGES: usize = 1 << 22;

/// A value of a counter that only increases while the process runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position(u64);

/// A [`Position`] as a client holds it. A restart or a takeover loses the changes since then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OrderToken {
    process_id: u64,
    epoch: NodeEpoch,
    position: Position,
}

impl fmt::Display for OrderToken {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}-{}", self.process_id, self.epoch.0, self.position.0)
    }
}

impl FromStr for OrderToken {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut fields = text.splitn(3, '-');
        let mut next_field = || fields.next().unwrap_or_default();
        Ok(Self {
            process_id: next_field().parse()?,
            epoch: NodeEpoch(next_field().parse()?),
            position: Position(next_field().parse()?),
        })
    }
}

/// When a request began.
#[derive(Clone, Copy, Debug)]
pub struct RequestStart {
    /// The position at which the node received the request.
    pub arrival: Position,
    /// `None` if the request has no token, and `Some(None)` if this process did not issue it.
    token: Option<Option<OrderToken>>,
    /// The token of the first attempt, in the same form, if this one repeats a submission with a new one.
    first_token: Option<Option<OrderToken>>,
}

/// The tokens from `first_position` on are valid in `epoch`, because no other node has claimed one since.
#[derive(Clone, Copy)]
struct TokenValidity {
    first_position: Position,
    epoch: NodeEpoch,
}

/// A hash of a trade's date and id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TradeSubject(u64);

impl TradeSubject {
    pub fn new(trade_date: TradeDate, trade_id: &TradeId) -> Self {
        Self::from_key(trade_date, trade_id.compute_key())
    }

    pub fn from_key(trade_date: TradeDate, key: TradeKey) -> Self {
        Self(key.0 as u64 ^ u64::from(trade_date.0))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Subject {
    Hold(TradeSubject),
    FundingSwitch,
    BatchCap(BatchId),
    Agreement(MemberId),
    StandingCap(AssetId),
    /// The selection of all trades with a member, and whether it is for a cancellation.
    Selection(MemberId, bool),
    /// The hold of the rejected rows with one counterparty, or with any.
    RejectedRows(Option<MemberId>),
}

/// Sets `subject` to `value`. Changes with equal values commute.
#[derive(Clone, Copy, Debug)]
pub struct Change {
    subject: Subject,
    value: u64,
    /// Whether it supersedes the changes that began before it.
    is_superseding: bool,
}

impl Change {
    fn new(subject: Subject, value: u64) -> Self {
        Self { subject, value, is_superseding: true }
    }

    /// A later release supersedes a cancellation too.
    pub fn from_instruction(trade: TradeSubject, instruction: Instruction) -> Self {
        let change = Self::new(Subject::Hold(trade), (instruction != Instruction::Release).into());
        Self { is_superseding: instruction != Instruction::Cancel, ..change }
    }

    /// The node does not know the counterparty of a rejected row, so a later hold of any supersedes it.
    pub fn from_id_release() -> Self {
        Self { is_superseding: false, ..Self::new(Subject::RejectedRows(None), 0) }
    }

    pub fn from_funding_setting(is_enabled: bool) -> Self {
        Self::new(Subject::FundingSwitch, is_enabled.into())
    }

    /// A repeat supersedes the delayed request, which would select the trades that have arrived since.
    pub fn from_selection(member: MemberId, instruction: Instruction, position: Position) -> Self {
        Self::new(Subject::Selection(member, instruction == Instruction::Cancel), position.0)
    }

    /// Returns the changes of a command that names no trade.
    pub fn list_for_command(command: &Command) -> Vec<Self> {
        match command {
            Command::Authorise(increments) => {
                let changes =
                    increments.iter().map(|it| Self::new(Subject::StandingCap(it.asset), 1));
                changes.map(|change| Self { is_superseding: false, ..change }).collect()
            }
            Command::Revoke { asset } => vec![Self::new(Subject::StandingCap(*asset), 0)],
            &Command::SetCounterpartyHold { counterparty, is_held } => {
                let subjects = [Some(counterparty)].into_iter().chain(is_held.then_some(None));
                subjects.map(|it| Self::new(Subject::RejectedRows(it), is_held.into())).collect()
            }
            Command::AuthoriseBatch(it) => {
                vec![Self::new(Subject::BatchCap(it.batch_id), it.cash_cap)]
            }
            Command::SetAgreements(agreements) => {
                let changes = agreements.iter().map(|agreement| {
                    let digest = Digest::hash_value("kairn agreement limit", &agreement.limit);
                    let value = u64::from_le_bytes(*digest.0.first_chunk().expect("32 bytes"));
                    Self::new(Subject::Agreement(agreement.submitter), value)
                });
                changes.collect()
            }
            _ => Vec::new(),
        }
    }
}

#[derive(Clone, Copy)]
struct LatestChange {
    position: Position,
    value: u64,
    /// The position of the latest change to another value than `value`.
    other_value_position: Position,
}

impl LatestChange {
    /// Returns the position of the latest change to another value than `value`.
    fn get_conflict_position(&self, value: u64) -> Position {
        if self.value == value { self.other_value_position } else { self.position }
    }
}

struct ChangeTable<K> {
    changes: FxHashMap<K, LatestChange>,
    /// The highest evicted position.
    floor: Position,
}

impl<K> Default for ChangeTable<K> {
    fn default() -> Self {
        Self { changes: FxHashMap::default(), floor: Position(0) }
    }
}

impl<K: Eq + Hash> ChangeTable<K> {
    /// Returns whether `key` may have been set to another value than `value` after `position`.
    fn has_later_change(&self, key: &K, value: u64, position: Position) -> bool {
        position < self.floor || self.has_recorded_change(key, value, position)
    }

    /// Like [`Self::has_later_change`], but ignores the evicted changes.
    fn has_recorded_change(&self, key: &K, value: u64, position: Position) -> bool {
        self.changes.get(key).is_some_and(|it| it.get_conflict_position(value) > position)
    }

    /// Fails if a change after `position` may have been evicted.
    fn check_floor(&self, position: Position) -> Result<(), MemberError> {
        if position < self.floor { Err(MemberError::StaleOrderToken) } else { Ok(()) }
    }

    fn record_change(&mut self, key: K, value: u64, position: Position) {
        let change = LatestChange { position, value, other_value_position: Position(0) };
        let latest = self.changes.entry(key).or_insert(change);
        if position >= latest.position {
            *latest = LatestChange {
                other_value_position: latest.get_conflict_position(value),
                ..change
            };
        }
        if self.changes.len() > MAX_RECORDED_CHANGES {
            let mut positions: Vec<_> = self.changes.values().map(|it| it.position).collect();
            let median = *positions.select_nth_unstable(MAX_RECORDED_CHANGES / 2).1;
            self.changes.retain(|_, it| it.position > median);
            self.floor = self.floor.max(median);
        }
    }
}

#[derive(Default)]
pub struct RequestOrder {
    process_id: u64,
    last_position: AtomicU64,
    /// `None` until the node has a role.
    validity: Mutex<Option<TokenValidity>>,
    changes: Mutex<ChangeTable<Subject>>,
    /// When the last key rotation began.
    last_rotation: Mutex<Position>,
    /// When each trade was last rejected or released. A submission from before then must not apply.
    submission_barriers: Mutex<ChangeTable<TradeSubject>>,
    /// When each trade was last released.
    releases: Mutex<ChangeTable<TradeSubject>>,
    /// When the last submission with each counterparty began.
    submissions: Mutex<FxHashMap<MemberId, Position>>,
    recent_submissions: Mutex<RecentSubmissions>,
}

impl RequestOrder {
    pub fn new(process_id: u64) -> Arc<Self> {
        Arc::new(Self { process_id, ..Self::default() })
    }

    fn take_position(&self) -> Position {
        Position(self.last_position.fetch_add(1, Ordering::Relaxed) + 1)
    }

    pub fn issue_token(&self, epoch: NodeEpoch) -> OrderToken {
        OrderToken { process_id: self.process_id, epoch, position: self.take_position() }
    }

    /// `token` is the text that the request carries.
    pub fn start_request(&self, token: Option<&str>) -> RequestStart {
        let arrival = self.take_position();
        let token = token.map(|text| self.parse_token(text, arrival));
        RequestStart { arrival, token, first_token: None }
    }

    /// Returns the token in `text`, if this process issued it before `arrival`.
    fn parse_token(&self, text: &str, arrival: Position) -> Option<OrderToken> {
        let is_issued = |it: &OrderToken| it.process_id == self.process_id && it.position < arrival;
        text.parse().ok().filter(is_issued)
    }

    /// Marks `start` as a repeat of the submission that had `first_token`.
    pub fn set_first_token(&self, start: &mut RequestStart, first_token: &str) {
        start.first_token = Some(self.parse_token(first_token, start.arrival));
    }

    /// Takes the node's new `epoch`. `is_renewal` says that no other node was active just before it.
    pub fn record_epoch(&self, epoch: NodeEpoch, is_renewal: bool) {
        let mut validity = self.validity.lock();
        let first_position = match *validity {
            None if is_renewal => Position(0),
            Some(it) if it.epoch == epoch || (is_renewal && it.epoch.next() == epoch) => {
                it.first_position
            }
            _ => self.take_position(),
        };
        *validity = Some(TokenValidity { first_position, epoch });
    }

    /// Returns the position of the token of `start`, if it has one.
    pub fn get_token_position(
        &self,
        start: &RequestStart,
        epoch: NodeEpoch,
    ) -> Result<Option<Position>, MemberError> {
        let is_valid = |token: &OrderToken| {
            let validity = self.validity.lock();
            token.epoch == epoch
                || validity
                    .is_some_and(|it| it.epoch == epoch && token.position >= it.first_position)
        };
        match start.token {
            None => Ok(None),
            Some(Some(token)) if is_valid(&token) => Ok(Some(token.position)),
            Some(_) => Err(MemberError::StaleOrderToken),
        }
    }

    pub fn get_position(
        &self,
        start: &RequestStart,
        epoch: NodeEpoch,
    ) -> Result<Position, MemberError> {
        Ok(self.get_token_position(start, epoch)?.unwrap_or(start.arrival))
    }

    pub fn is_superseded(&self, change: &Change, position: Position) -> bool {
        self.changes.lock().has_recorded_change(&change.subject, change.value, position)
    }

    /// Records all of `changes`, or none if one is superseded. The caller must fix their order in the
    /// ledger under the same lock.
    pub fn record_changes(
        &self,
        changes: &[Change],
        position: Position,
    ) -> Result<(), MemberError> {
        let mut table = self.changes.lock();
        if changes.iter().any(|it| table.has_recorded_change(&it.subject, it.value, position)) {
            return Err(MemberError::RequestSuperseded);
        }
        if !changes.is_empty() {
            table.check_floor(position)?;
        }
        for change in changes.iter().filter(|change| change.is_superseding) {
            table.record_change(change.subject, change.value, position);
        }
        Ok(())
    }

    /// Fails if the node has begun a key rotation since `start`.
    pub fn record_key_rotation(
        &self,
        start: &RequestStart,
        epoch: NodeEpoch,
    ) -> Result<(), MemberError> {
        let (position, mut last_rotation) =
            (self.get_position(start, epoch)?, self.last_rotation.lock());
        if position < *last_rotation {
            return Err(MemberError::RequestSuperseded);
        }
        *last_rotation = self.take_position();
        Ok(())
    }

    /// Makes [`Self::check_submission`] fail for each of `trades` and every token issued so far.
    pub fn add_submission_barriers(&self, trades: impl IntoIterator<Item = TradeSubject>) {
        let (mut table, position) = (self.submission_barriers.lock(), self.take_position());
        trades.into_iter().for_each(|trade| table.record_change(trade, 1, position));
    }

    /// Like [`Self::add_submission_barriers`], and also records for [`Self::is_released_since`] that
    /// their release began at `position`.
    pub fn add_release_barriers(
        &self,
        trades: impl Iterator<Item = TradeSubject> + Clone,
        position: Position,
    ) {
        // A token that passes the barriers finds the releases, because it must wait for this lock.
        let mut table = self.releases.lock();
        trades.clone().for_each(|trade| table.record_change(trade, 1, position));
        self.add_submission_barriers(trades);
    }

    /// Returns whether a release of `trade` began after the first attempt that `start` repeats.
    pub fn is_released_since(&self, start: &RequestStart, trade: TradeSubject) -> bool {
        start.first_token.flatten().is_some_and(|OrderToken { position, .. }| {
            self.releases.lock().changes.get(&trade).is_some_and(|it| it.position > position)
        })
    }

    /// Returns whether [`Self::is_released_since`] can miss a release, because another process has been
    /// active since the first attempt, or because of an eviction.
    pub fn has_unrecorded_releases(&self, start: &RequestStart, epoch: NodeEpoch) -> bool {
        let first_attempt = RequestStart { token: start.first_token, ..*start };
        match self.get_token_position(&first_attempt, epoch) {
            Ok(position) => position.is_some_and(|it| it < self.releases.lock().floor),
            Err(_) => true,
        }
    }

    /// Returns false only if this process has begun no release of `trade`.
    pub fn may_have_released(&self, trade: TradeSubject) -> bool {
        self.releases.lock().has_later_change(&trade, 0, Position(0))
    }

    pub fn record_submission(
        &self,
        counterparties: FxHashSet<MemberId>,
        trades: Vec<TradeSubject>,
        position: Position,
    ) {
        let mut recent = self.recent_submissions.lock();
        recent.push(RecordedSubmission { start: position, end: self.take_position(), trades });
        drop(recent);
        let mut submissions = self.submissions.lock();
        for counterparty in counterparties {
            let latest = submissions.entry(counterparty).or_default();
            *latest = position.max(*latest);
        }
    }

    /// Returns the trades that the request of `start` must not cancel, because a submission of them has
    /// begun since its token. The caller must have selected its trades by now.
    pub fn collect_later_trades(
        &self,
        start: &RequestStart,
        epoch: NodeEpoch,
    ) -> Result<FxHashSet<TradeSubject>, MemberError> {
        let position = self.get_token_position(start, epoch)?;
        Ok(position
            .map(|it| self.recent_submissions.lock().collect_later_trades(it))
            .unwrap_or_default())
    }

    /// Fails if a submission with `counterparty` has begun since the token of `start`.
    pub fn check_no_later_submission(
        &self,
        start: &RequestStart,
        epoch: NodeEpoch,
        counterparty: MemberId,
    ) -> Result<(), MemberError> {
        match self.get_token_position(start, epoch)? {
            Some(position) if self.submissions.lock().get(&counterparty) > Some(&position) => {
                Err(MemberError::RequestSuperseded)
            }
            _ => Ok(()),
        }
    }

    /// Fails if [`Self::check_submission`] fails for every trade at `position`, because of an eviction.
    pub fn check_barrier_floor(&self, position: Position) -> Result<(), MemberError> {
        self.submission_barriers.lock().check_floor(position)
    }

    pub fn check_submission(
        &self,
        mut trades: impl Iterator<Item = TradeSubject>,
        position: Position,
    ) -> Result<(), MemberError> {
        let table = self.submission_barriers.lock();
        match trades.any(|trade| table.has_later_change(&trade, 0, position)) {
            true => Err(MemberError::StaleOrderToken),
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_keeps_later_changes_and_refuses_earlier_requests() {
        let order = RequestOrder::new(1);
        let [earliest, bulk, latest] = [(); 3].map(|()| order.take_position());
        let create_change = |index, it| Change::from_instruction(TradeSubject(index), it);
        order.record_changes(&[create_change(0, Instruction::Hold)], latest).unwrap();
        for index in 1..2 * MAX_RECORDED_CHANGES as u64 {
            order.record_changes(&[create_change(index, Instruction::Release)], bulk).unwrap();
        }
        assert!(order.changes.lock().changes.len() <= MAX_RECORDED_CHANGES);
        assert!(order.is_superseded(&create_change(0, Instruction::Release), bulk));
        // The change that would supersede it is evicted, so the caller must decide about a repeat.
        let result = order.record_changes(&[create_change(1, Instruction::Hold)], earliest);
        assert!(matches!(result, Err(MemberError::StaleOrderToken)), "{result:?}");
        assert!(!order.is_superseded(&Change::from_funding_setting(false), earliest));
    }

    #[test]
    fn release_of_two_million_trades_refuses_no_request_for_another_trade() {
        let order = RequestOrder::new(1);
        let [earlier, bulk] = [(); 2].map(|()| order.take_position());
        for trade in (1..2_000_000).map(TradeSubject) {
            let release = Change::from_instruction(trade, Instruction::Release);
            order.record_changes(&[release], bulk).unwrap();
            order.add_release_barriers([trade].into_iter(), bulk);
        }
        order.check_submission([TradeSubject(0)].into_iter(), bulk).unwrap();
        let hold = Change::from_instruction(TradeSubject(0), Instruction::Hold);
        order.record_changes(&[hold, Change::from_funding_setting(false)], earlier).unwrap();
    }

    #[test]
    fn repeated_submission_from_before_an_eviction_may_have_missed_a_release() {
        let (order, epoch) = (RequestOrder::new(1), NodeEpoch(3));
        let first_token = order.issue_token(epoch).to_string();
        let mut repeat = order.start_request(None);
        order.set_first_token(&mut repeat, &first_token);
        let add_releases = |indexes: std::ops::Range<u64>| {
            order.add_release_barriers(indexes.map(TradeSubject), order.take_position());
        };
        let limit = MAX_RECORDED_CHANGES as u64;
        add_releases(0..limit);
        assert!(order.is_released_since(&repeat, TradeSubject(0)));
        assert!(!order.has_unrecorded_releases(&repeat, epoch));
        add_releases(limit..limit + 1);
        assert!(!order.is_released_since(&repeat, TradeSubject(0)));
        assert!(order.has_unrecorded_releases(&repeat, epoch));
    }

    #[test]
    fn token_is_valid_only_in_its_process_and_epoch() {
        let (order, epoch) = (RequestOrder::new(1), NodeEpoch(3));
        let token = order.issue_token(epoch);
        let get_position =
            |text: &str, epoch| order.get_position(&order.start_request(Some(text)), epoch);
        assert_eq!(get_position(&token.to_string(), epoch).unwrap(), token.position);
        assert!(get_position(&token.to_string(), epoch.next()).is_err());
        for text in ["", "none", "2-3-1", "1-3-999", "1-3-1-1"] {
            assert!(get_position(text, epoch).is_err(), "{text:?}");
        }
    }

    #[test]
    fn token_of_a_starting_node_is_valid_until_another_node_claims_an_epoch() {
        let order = RequestOrder::new(1);
        let start = order.start_request(Some(&order.issue_token(NodeEpoch(0)).to_string()));
        for (epoch, is_renewal, is_valid) in
            [(5, true, true), (6, true, true), (7, false, false), (8, true, false)]
        {
            order.record_epoch(NodeEpoch(epoch), is_renewal);
            assert_eq!(order.get_position(&start, NodeEpoch(epoch)).is_ok(), is_valid, "{epoch}");
        }
    }
}
