//! Gives each request of the back office its [`RequestVersion`], by when it began.
//!
//! A request can be delayed in transit, so its client first gets an [`OrderToken`]. The ledger keeps the
//! setting with the highest version. The tables here cover only what it does not order: a submission against the
//! rejection of its id, and a cancellation against a release.

use std::{
    collections::VecDeque,
    fmt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use kairn_protocol::{
    MemberId, NodeEpoch, RequestVersion, TradeDate, TradeId, TradeKey, TradeNumber,
};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{error::OutboxError, row::IdHash};

/// An [`IdTable`] above this size evicts its older half. The other half must hold the largest request.
const MAX_RECORDED_IDS: usize = 1 << 22;
/// The length of [`RequestOrder::match_versions`], which then takes 4 MiB.
const MAX_MATCH_VERSIONS: usize = 1 << 18;
/// The length of [`RequestOrder::notices`].
const MAX_NOTICE_TIMESTAMPS: usize = 1 << 16;

/// A logical timestamp: a value of a counter that only increases while the process runs.
type Timestamp = u64;

/// A [`Timestamp`] as a client holds it. A restart or a takeover loses the tables that it is compared with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OrderToken {
    process_id: u64,
    epoch: NodeEpoch,
    timestamp: Timestamp,
    /// Whether the process had claimed `epoch`, so that other processes can derive the version.
    is_own_epoch: bool,
}

impl fmt::Display for OrderToken {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { process_id, epoch, timestamp, is_own_epoch } = self;
        write!(formatter, "{process_id}-{epoch}-{timestamp}-{}", u8::from(*is_own_epoch))
    }
}

impl OrderToken {
    fn parse_text(text: &str) -> Option<Self> {
        let mut fields = text.splitn(4, '-');
        Some(Self {
            process_id: fields.next()?.parse().ok()?,
            epoch: NodeEpoch(fields.next()?.parse().ok()?),
            timestamp: fields.next()?.parse().ok()?,
            is_own_epoch: fields.next()? == "1",
        })
    }
}

/// When a request began.
#[derive(Clone, Copy, Debug)]
pub struct RequestStart {
    /// The timestamp at which the node received the request.
    arrival: Timestamp,
    /// `None` if the request has no token, and `Some(None)` if this process did not issue it.
    token: Option<Option<OrderToken>>,
    /// The token of the first attempt, from any process, if this one repeats a submission with a new one.
    first_token: Option<OrderToken>,
}

impl RequestStart {
    pub fn has_token(&self) -> bool {
        self.token.is_some()
    }
}

/// What a request replaces as a whole, although the ledger keeps no version of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Topic {
    /// All trades with a member. A delayed request would select those that have arrived since.
    Selection {
        counterparty: MemberId,
        is_cancellation: bool,
    },
    KeyRotation,
    /// Only the opposite setting replaces it.
    FundingSwitch {
        is_enabled: bool,
    },
}

/// The node epochs in which the tokens of this process are valid, because no other node has claimed one since.
#[derive(Default)]
struct Epochs {
    current: NodeEpoch,
    first_valid_timestamp: Timestamp,
    /// The epochs that this process has claimed in a row, up to `current`, each with its first timestamp.
    claimed: Vec<(Timestamp, NodeEpoch)>,
}

/// The latest timestamp for each date and id.
#[derive(Default)]
struct IdTable {
    timestamps: FxHashMap<u64, Timestamp>,
    highest_timestamp: Timestamp,
    /// The highest evicted timestamp.
    floor: Timestamp,
}

impl IdTable {
    fn record_ids(&mut self, ids: impl IntoIterator<Item = u64>, timestamp: Timestamp) {
        for id in ids {
            let latest = self.timestamps.entry(id).or_default();
            *latest = timestamp.max(*latest);
            self.highest_timestamp = timestamp.max(self.highest_timestamp);
        }
        if self.timestamps.len() > MAX_RECORDED_IDS {
            let mut timestamps = Vec::from_iter(self.timestamps.values().copied());
            let median = *timestamps.select_nth_unstable(self.timestamps.len() / 2).1;
            self.timestamps.retain(|_, timestamp| *timestamp > median);
            self.floor = self.floor.max(median);
        }
    }

    /// Returns whether any of `ids` was recorded after `timestamp`. It fails if such a record may be evicted.
    fn has_later_id(
        &self,
        ids: impl IntoIterator<Item = u64>,
        timestamp: Timestamp,
    ) -> Result<bool, OutboxError> {
        if timestamp < self.floor {
            return Err(OutboxError::StaleOrderToken);
        }
        Ok(self.highest_timestamp > timestamp
            && ids.into_iter().any(|id| self.timestamps.get(&id) > Some(&timestamp)))
    }
}

fn hash_id((trade_date, trade_id): (TradeDate, TradeId)) -> u64 {
    IdHash::from_id(&trade_id).add_date(trade_date)
}

/// One for each process. It outlives the node, which a key rotation replaces.
#[derive(Default)]
pub struct RequestOrder {
    process_id: u64,
    last_timestamp: AtomicU64,
    /// When the latest submission began.
    submission_timestamp: AtomicU64,
    /// `None` until the node has a role.
    epochs: Mutex<Option<Epochs>>,
    topics: Mutex<FxHashMap<Topic, Timestamp>>,
    /// When each id was last rejected. A submission from before then must not add its trade.
    rejections: Mutex<IdTable>,
    /// When the last release of each id began. A cancellation from before then must not apply.
    releases: Mutex<IdTable>,
    /// The versions of the latest matches by number that are below their group's, which is the only one that the books
    /// have. The oldest is first.
    match_versions: Mutex<VecDeque<(TradeNumber, RequestVersion)>>,
    /// Each request up to the timestamp began before the node read its counterparties' trades from the number on. Both
    /// ascend.
    notices: Mutex<VecDeque<(Timestamp, TradeNumber)>>,
}

impl RequestOrder {
    /// `process_id` must be random.
    pub fn new(process_id: u64) -> Arc<Self> {
        Arc::new(Self { process_id, ..Self::default() })
    }

    pub(crate) fn take_timestamp(&self) -> Timestamp {
        self.last_timestamp.fetch_add(1, Ordering::Relaxed) + 1
    }

    pub(crate) fn skip_timestamps(&self, timestamp: Timestamp) {
        self.last_timestamp.fetch_max(timestamp, Ordering::Relaxed);
    }

    /// `epoch` is the member's active one as far as the caller knows, or 0 before the node has a role.
    pub fn issue_token(&self, epoch: NodeEpoch) -> OrderToken {
        let epochs = self.epochs.lock();
        let own_epoch = epochs.as_ref().and_then(|it| Some(it.claimed.last()?.1));
        let (process_id, timestamp) = (self.process_id, self.take_timestamp());
        OrderToken { process_id, epoch, timestamp, is_own_epoch: own_epoch == Some(epoch) }
    }

    /// `token` is the text that the request carries.
    pub fn start_request(&self, token: Option<&str>) -> RequestStart {
        let arrival = self.take_timestamp();
        let is_issued =
            |it: &OrderToken| it.process_id == self.process_id && it.timestamp < arrival;
        let token = token.map(|text| OrderToken::parse_text(text).filter(is_issued));
        RequestStart { arrival, token, first_token: None }
    }

    /// Marks `start` as a repeat of the submission that had `first_token`, whose version its rows then get.
    pub fn set_first_token(&self, start: &mut RequestStart, first_token: &str) {
        start.first_token = OrderToken::parse_text(first_token);
    }

    /// Takes an epoch that this process has claimed. `is_renewal` says that no other node was active just before.
    pub fn record_claim(&self, epoch: NodeEpoch, is_renewal: bool) {
        let mut epochs = self.epochs.lock();
        let timestamp = self.take_timestamp();
        let kept = match epochs.take() {
            None if is_renewal => Some(Epochs::default()),
            previous => previous.filter(|it| is_renewal && it.current.next() == epoch),
        };
        let new = Epochs { first_valid_timestamp: timestamp, ..Epochs::default() };
        let epochs = epochs.insert(Epochs { current: epoch, ..kept.unwrap_or(new) });
        epochs.claimed.push((timestamp, epoch));
    }

    /// Takes the epoch of another process, while this one is not active.
    pub fn record_other_epoch(&self, epoch: NodeEpoch) {
        let mut epochs = self.epochs.lock();
        if epochs.as_ref().is_none_or(|it| it.current != epoch) {
            let first_valid_timestamp = self.take_timestamp();
            *epochs = Some(Epochs { current: epoch, first_valid_timestamp, claimed: Vec::new() });
        }
    }

    /// Fails if another node may have been active between the token of `start` and `epoch`.
    pub fn check_token_in_epoch(
        &self,
        start: &RequestStart,
        epoch: NodeEpoch,
    ) -> Result<(), OutboxError> {
        let is_valid = |token: OrderToken| {
            let is_covered =
                |it: &Epochs| it.current == epoch && token.timestamp >= it.first_valid_timestamp;
            token.epoch == epoch || self.epochs.lock().as_ref().is_some_and(is_covered)
        };
        match start.token {
            Some(token) if !token.is_some_and(is_valid) => Err(OutboxError::StaleOrderToken),
            _ => Ok(()),
        }
    }

    /// Fails if `start` has a token from before a restart or a takeover.
    pub fn check_token(&self, start: &RequestStart) -> Result<(), OutboxError> {
        let epoch = self.epochs.lock().as_ref().map_or(NodeEpoch(0), |it| it.current);
        self.check_token_in_epoch(start, epoch)
    }

    fn get_timestamp(&self, start: &RequestStart) -> Result<Timestamp, OutboxError> {
        self.check_token(start)?;
        Ok(start.token.flatten().map_or(start.arrival, |token| token.timestamp))
    }

    /// Returns the version of the request. Until the process has claimed an epoch, its epoch is 0, unless it is that of
    /// a first token.
    pub fn get_version(&self, start: &RequestStart) -> Result<RequestVersion, OutboxError> {
        let timestamp = self.get_timestamp(start)?;
        let epochs = self.epochs.lock();
        let claimed = epochs.as_ref().map_or(&[][..], |it| &it.claimed);
        let span = claimed.iter().rfind(|(first, _)| *first <= timestamp).or(claimed.first());
        let version = span.map(|it| RequestVersion::new(it.1, timestamp));
        let first_token = start.first_token.filter(|it| it.is_own_epoch);
        let first_version = first_token.map(|it| RequestVersion::new(it.epoch, it.timestamp));
        let versions = first_version.filter(|it| it.epoch() > NodeEpoch(0)).into_iter();
        Ok(versions.chain(version).min().unwrap_or(RequestVersion::new(NodeEpoch(0), timestamp)))
    }

    /// Fails if a later request had `topic`. A key rotation also supersedes each one that has begun by now.
    pub fn record_request(&self, topic: Topic, start: &RequestStart) -> Result<(), OutboxError> {
        let (timestamp, mut topics) = (self.get_timestamp(start)?, self.topics.lock());
        let replacement = match topic {
            Topic::FundingSwitch { is_enabled } => Topic::FundingSwitch { is_enabled: !is_enabled },
            topic => topic,
        };
        if topics.get(&replacement).is_some_and(|latest| timestamp < *latest) {
            return Err(OutboxError::RequestSuperseded);
        }
        let latest = topics.entry(topic).or_default();
        *latest = if topic == Topic::KeyRotation {
            self.take_timestamp()
        } else {
            timestamp.max(*latest)
        };
        Ok(())
    }

    /// Makes every token so far stale for a submission with one of `ids`.
    pub fn record_rejections(&self, ids: impl IntoIterator<Item = (TradeDate, TradeId)>) {
        self.record_rejected_hashes(ids.into_iter().map(hash_id));
    }

    /// `ids` are results of [`IdHash::add_date`].
    pub(crate) fn record_rejected_hashes(&self, ids: impl IntoIterator<Item = u64>) {
        self.rejections.lock().record_ids(ids, self.take_timestamp());
    }

    /// Returns whether a row with this date and key has been rejected or withdrawn since `start`.
    pub fn has_later_rejection(
        &self,
        start: &RequestStart,
        trade_date: TradeDate,
        key: TradeKey,
    ) -> Result<bool, OutboxError> {
        let (id, timestamp) =
            (IdHash::from_key(key).add_date(trade_date), self.get_timestamp(start)?);
        self.rejections.lock().has_later_id([id], timestamp)
    }

    /// `id` is a result of [`IdHash::add_date`].
    pub(crate) fn may_have_rejection(&self, id: u64, after: Timestamp) -> bool {
        self.rejections.lock().has_later_id([id], after).unwrap_or(true)
    }

    /// Fails if one of `ids` has been rejected since the token of `start`.
    pub(crate) fn check_submission(
        &self,
        start: &RequestStart,
        ids: impl IntoIterator<Item = u64>,
    ) -> Result<(), OutboxError> {
        let timestamp = self.get_timestamp(start)?;
        self.submission_timestamp.fetch_max(timestamp, Ordering::Relaxed);
        match start.has_token() && self.rejections.lock().has_later_id(ids, timestamp)? {
            true => Err(OutboxError::StaleOrderToken),
            false => Ok(()),
        }
    }

    pub fn has_later_submission(&self, start: &RequestStart) -> Result<bool, OutboxError> {
        Ok(self.submission_timestamp.load(Ordering::Relaxed) > self.get_timestamp(start)?)
    }

    /// Call it before the group is sent, with the matches whose versions are below the group's.
    pub(crate) fn record_match_versions(&self, matches: &[(TradeNumber, RequestVersion)]) {
        let mut versions = self.match_versions.lock();
        let excess_count = (versions.len() + matches.len()).saturating_sub(MAX_MATCH_VERSIONS);
        versions.drain(..excess_count);
        versions.extend(matches);
    }

    /// Takes trades whose own row has a version above `version` in the books. Removes those whose row was an earlier
    /// match, and only shared its group with a later one.
    pub fn remove_earlier_matches(
        &self,
        numbers: &mut FxHashSet<TradeNumber>,
        version: RequestVersion,
    ) {
        if !numbers.is_empty() {
            for (number, _) in self.match_versions.lock().iter().filter(|it| it.1 <= version) {
                numbers.remove(number);
            }
        }
    }

    /// Notes that the node has just read its counterparties' trades from `first_number` on, for the first time.
    pub(crate) fn record_notices(&self, first_number: TradeNumber) {
        let first_numbers = &mut *self.notices.lock();
        let timestamp = self.last_timestamp.load(Ordering::Relaxed);
        if first_numbers.back().is_none_or(|last| last.0 < timestamp) {
            first_numbers.push_back((timestamp, first_number));
        }
        if first_numbers.len() > MAX_NOTICE_TIMESTAMPS {
            // For the oldest requests, more trades then count as unread.
            first_numbers[1].1 = first_numbers[0].1;
            first_numbers.pop_front();
        }
    }

    /// Returns the first trade of a counterparty that the node has read since the request began.
    pub fn find_first_unread_trade(
        &self,
        start: &RequestStart,
    ) -> Result<Option<TradeNumber>, OutboxError> {
        let (timestamp, notices) = (self.get_timestamp(start)?, self.notices.lock());
        let index = notices.partition_point(|it| it.0 < timestamp);
        Ok(notices.get(index).map(|(_, number)| *number))
    }

    /// Call it before the release of `ids` is signed.
    pub fn record_releases(
        &self,
        start: &RequestStart,
        ids: impl IntoIterator<Item = (TradeDate, TradeId)>,
    ) -> Result<(), OutboxError> {
        let timestamp = self.get_timestamp(start)?;
        self.releases.lock().record_ids(ids.into_iter().map(hash_id), timestamp);
        Ok(())
    }

    /// Returns whether a release of `id` began after `start`.
    pub fn has_later_release(
        &self,
        start: &RequestStart,
        id: (TradeDate, TradeId),
    ) -> Result<bool, OutboxError> {
        let timestamp = self.get_timestamp(start)?;
        self.releases.lock().has_later_id(std::iter::once(id).map(hash_id), timestamp)
    }
}
