//! Recognises the repeat of a trade whose id had spaces around it, without those spaces.
//!
//! Release 0.4.0 accepted `"T1 "`, and the ledger's index has only a hash of each id. So the node reads
//! such ids from the member's stream: once from the start of the retention window, and then until that
//! window has passed the activation of rules 4, because either party's outbox can send such an id later.
//! On a network that was created with rules 4, none of this runs.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use kairn_client::{Client, ClientError, EventPage, EventStream};
use kairn_protocol::{
    Answer, Command, Event, HistoryEpochId, LogIndex, Outcome, Query, RULES_4, Receipt, TradeAck,
    TradeDate, TradeId, decode_events,
};
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use super::{earlier_spelling::SpellingLookup, error::ApiError};
use crate::{MemberNode, NewTrade, context::Context, continuity::retry_query, disk::ValueFile};

/// How long a submission waits for the first scan.
const SCAN_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// A restart reads the stream again from the stored cursor, and submissions wait for that.
const SAVE_INTERVAL: Duration = Duration::from_secs(30);
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(60);
const LAST_DATE: TradeDate = TradeDate(u16::MAX);

pub(super) const REJECTION_REASON: &str = "trade_id was already submitted for this trade_date with \
    a space at its start or end, so this row may repeat that trade. Repeat it with those spaces, or \
    give a new trade another id";

type DatedHash = (TradeDate, u64);

/// The contents of the file `padded-ids`.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Scan {
    history_epoch: HistoryEpochId,
    /// The log index through which the stream has been read. `None` once it can have no more such ids.
    cursor: Option<LogIndex>,
    /// The last trade date that can have been submitted before rules 4, once that is known.
    last_date: Option<TradeDate>,
    /// The hash of each padded id without its spaces. A date without any has no entry.
    hashes: BTreeMap<TradeDate, HashSet<u64>>,
    /// The padded ids that the outbox had at a start, by the same hash. The network may have rejected them.
    queued_ids: BTreeMap<TradeDate, HashMap<u64, Vec<TradeId>>>,
}

#[derive(Default)]
struct State {
    scan: Scan,
    /// The last trade date that may have an unknown padded id. It is `None` after the first scan of this
    /// run of the node, which ends at the log index of its start.
    unscanned_date: Option<TradeDate>,
}

#[derive(Default)]
pub(crate) struct PaddedIds(watch::Sender<State>);

impl PaddedIds {
    /// Starts to read the ids for the node of `context`. The task ends when the result is dropped.
    pub fn start_scan(
        self: &Arc<Self>,
        context: Arc<Context>,
        genesis_date: TradeDate,
    ) -> AbortOnDropHandle<()> {
        self.0.send_replace(State { unscanned_date: Some(LAST_DATE), ..State::default() });
        let scanner = Scanner { ids: self.clone(), context, genesis_date };
        AbortOnDropHandle::new(tokio::spawn(scanner.run()))
    }

    /// Returns whether trades of every date wait for the scan.
    pub(super) fn is_scanning(&self) -> bool {
        self.0.borrow().unscanned_date == Some(LAST_DATE)
    }

    /// Returns whether trades of any date wait for the scan.
    pub(super) fn has_unscanned_dates(&self) -> bool {
        self.0.borrow().unscanned_date.is_some()
    }

    /// Returns whether the padded ids of `trade_date` and later dates were known in time.
    async fn wait_for_scan(&self, trade_date: TradeDate) -> bool {
        let mut state = self.0.subscribe();
        let scanned = state.wait_for(|state| state.unscanned_date < Some(trade_date));
        tokio::time::timeout(SCAN_TIMEOUT, scanned).await.is_ok()
    }

    /// Returns those of `trades` whose ids the member has with padding, each with its index.
    pub(super) async fn find_trimmed_repeats<E>(
        &self,
        node: &MemberNode,
        lookup: &mut SpellingLookup,
        trades: &[Result<NewTrade, E>],
    ) -> Result<Vec<(usize, NewTrade)>, ApiError> {
        if self.has_unscanned_dates()
            && let Some(first_date) = trades.iter().flatten().map(|it| it.trade_date).min()
            && !self.wait_for_scan(first_date).await
        {
            return Err(ApiError::unavailable(format!(
                "the member node is still reading its event stream for trade ids that release 0.4.0 \
                 accepted with spaces, so it cannot tell a new trade of {first_date} from a repeat; \
                 no trade was taken"
            )));
        }
        // `queued_rows` has the row of each of `candidates`, which are spelled with their padding.
        let (mut repeats, mut queued_rows, mut candidates) = (BTreeMap::new(), vec![], vec![]);
        {
            let Scan { hashes, queued_ids, .. } = &self.0.borrow().scan;
            for (index, trade) in trades.iter().enumerate() {
                let Ok(trade @ NewTrade { trade_date, trade_id, .. }) = trade else { continue };
                if hashes.get(trade_date).is_some_and(|it| it.contains(&hash_id(trade_id))) {
                    repeats.insert(index, *trade);
                } else if let Some(ids) = queued_ids.get(trade_date) {
                    for padded_id in ids.get(&hash_id(trade_id)).into_iter().flatten() {
                        let padded_trade = NewTrade { trade_id: *padded_id, ..*trade };
                        candidates.push((queued_rows.len(), padded_trade));
                        queued_rows.push(Some((index, *trade)));
                    }
                }
            }
        }
        for (index, answer) in lookup.find_repeats(node, candidates).await {
            queued_rows[index].take_if(|_| answer.is_none());
        }
        repeats.extend(queued_rows.into_iter().flatten());
        Ok(Vec::from_iter(repeats))
    }

    fn insert_queued_ids(&self, trades: impl Iterator<Item = NewTrade>) {
        let padded_ids = Vec::from_iter(trades.filter_map(|trade| {
            Some((hash_padded_id(trade.trade_date, &trade.trade_id)?, trade.trade_id))
        }));
        self.0.send_modify(|State { scan, .. }| {
            for ((trade_date, hash), trade_id) in padded_ids {
                let ids = scan.queued_ids.entry(trade_date).or_default().entry(hash).or_default();
                if !ids.contains(&trade_id) {
                    ids.push(trade_id);
                }
            }
        });
    }

    /// Takes `last_date` unless the scan has one, and lets the later dates pass.
    fn update_last_date(&self, last_date: Option<TradeDate>, today: TradeDate) {
        self.0.send_modify(|State { scan, unscanned_date }| {
            scan.last_date = scan.last_date.or(last_date);
            // A node that refuses today's trades is not ready.
            let last_date = scan.last_date.filter(|date| *date < today).unwrap_or(LAST_DATE);
            *unscanned_date = unscanned_date.and(Some(last_date));
        });
    }

    fn insert_hashes(&self, new_hashes: Vec<DatedHash>, cursor: Option<LogIndex>) {
        self.0.send_modify(|State { scan, .. }| {
            for (trade_date, hash) in new_hashes {
                scan.hashes.entry(trade_date).or_default().insert(hash);
            }
            scan.cursor = cursor;
        });
    }
}

fn hash_id(trade_id: &TradeId) -> u64 {
    trade_id.compute_key().0 as u64
}

/// Returns the hash of `trade_id` without its padding, if it has any.
fn hash_padded_id(trade_date: TradeDate, trade_id: &TradeId) -> Option<DatedHash> {
    let trimmed = Some(trade_id.as_bytes().trim_ascii()).filter(|it| *it != trade_id.as_bytes())?;
    Some((trade_date, hash_id(&TradeId::new(trimmed)?)))
}

/// Returns the last trade date that a batch with this close can have accepted.
fn get_last_trade_date(close_time_ms: u64) -> TradeDate {
    TradeDate(TradeDate::from_time_ms(close_time_ms).0.saturating_add(1))
}

fn get_scan_file() -> ValueFile {
    ValueFile::new("padded-ids", b"KAIRNMPI")
}

struct Scanner {
    ids: Arc<PaddedIds>,
    context: Arc<Context>,
    genesis_date: TradeDate,
}

impl Scanner {
    async fn run(self) {
        let Context { client, disk, history_epoch, .. } = &*self.context;
        // A missing or damaged file only costs another scan.
        let stored = disk.run(|disk| disk.read::<Scan>(&get_scan_file())).await.ok().flatten();
        if let Some(scan) = stored.filter(|scan| scan.history_epoch == *history_epoch) {
            // The stream may have further ids after a stored cursor.
            let unscanned_date = scan.cursor.map(|_| LAST_DATE);
            self.ids.0.send_replace(State { scan, unscanned_date });
            self.ids.update_last_date(None, self.get_today());
        }
        let scan = async {
            let mut failure_count = 0;
            while let Err(error) = self.scan_stream(failure_count).await {
                tracing::warn!(member = %self.context.member, %error, "cannot read the padded trade ids");
                failure_count += 1;
                if failure_count.is_multiple_of(client.list_replicas().len()) {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        };
        if self.ids.0.borrow().unscanned_date.is_some() {
            tokio::select! {
                () = scan => {}
                () = self.wait_for_expiry() => {}
            }
            self.ids.insert_hashes(Vec::new(), None);
            self.save_scan().await;
        }
        let has_ids = {
            let scan = &self.ids.0.borrow().scan;
            !scan.hashes.is_empty() || !scan.queued_ids.is_empty()
        };
        if has_ids && let Ok(first_date) = retry_query(|| self.find_first_date(client)).await {
            self.ids.0.send_modify(|State { scan, .. }| {
                scan.hashes.retain(|date, _| *date >= first_date);
                scan.queued_ids.retain(|date, _| *date >= first_date);
            });
        }
    }

    /// Returns once the retention window has passed the last date of the scan.
    async fn wait_for_expiry(&self) {
        let mut state = self.ids.0.subscribe();
        let last_date = state.wait_for(|it| it.scan.last_date.is_some()).await;
        let last_date = last_date.ok().and_then(|it| it.scan.last_date).unwrap_or(LAST_DATE);
        while !self.find_first_date(&self.context.client).await.is_ok_and(|it| it > last_date) {
            tokio::time::sleep(EXPIRY_CHECK_INTERVAL).await;
        }
    }

    /// Continues from the cursor. It returns `Ok` only if no scan is needed.
    async fn scan_stream(&self, failure_count: usize) -> Result<(), ClientError> {
        let Context { client, disk, member, .. } = &*self.context;
        let is_first_scan = self.ids.has_unscanned_dates();
        let mut first_scan_end =
            if is_first_scan { Some(self.prepare_first_scan().await?) } else { None };
        let Some(mut cursor) = self.ids.0.borrow().scan.cursor else { return Ok(()) };
        if first_scan_end.take_if(|end_index| cursor >= *end_index).is_some() {
            self.save_scan().await;
        }
        // A stream with one replica reports missing history, and does not affect the node's other calls.
        let replicas = client.list_replicas();
        let source = replicas[(member.to_index() + failure_count) % replicas.len()].id;
        let mut stream = client.with_replica(source).subscribe((*member).into(), cursor);
        let mut save_time = Instant::now() + SAVE_INTERVAL;
        loop {
            let page = self.read_page(&mut stream, first_scan_end.unwrap_or(0)).await?;
            cursor = page.through_index;
            let read = disk.environment.run_blocking(move || read_padded_ids(&page.frames));
            let (hashes, last_date) = read.await?;
            self.ids.insert_hashes(hashes, Some(cursor));
            self.ids.update_last_date(last_date, self.get_today());
            let is_save_due = match first_scan_end {
                Some(end_index) => cursor >= end_index,
                None => Instant::now() >= save_time,
            };
            if is_save_due {
                self.save_scan().await;
                (first_scan_end, save_time) = (None, Instant::now() + SAVE_INTERVAL);
            }
        }
    }

    /// Fails if the replica sends only heartbeats while `stream` is behind `end_index` or the books.
    async fn read_page(
        &self,
        stream: &mut EventStream,
        end_index: LogIndex,
    ) -> Result<EventPage, ClientError> {
        loop {
            stream.expect_index(end_index.max(self.context.progress.borrow().cursor));
            if let Ok(page) = tokio::time::timeout(PROGRESS_INTERVAL, stream.next_page()).await {
                return page;
            }
        }
    }

    /// Ends the first scan, and stores the result.
    async fn save_scan(&self) {
        self.ids.0.send_modify(|state| state.unscanned_date = None);
        let history_epoch = self.context.history_epoch;
        let scan = Scan { history_epoch, ..self.ids.0.borrow().scan.clone() };
        let write = self.context.disk.run(move |disk| disk.write(&get_scan_file(), &scan));
        if let Err(error) = write.await {
            tracing::warn!(member = %self.context.member, %error, "cannot store the padded trade ids");
        }
    }

    /// Sets the cursor, unless no scan is needed, and returns the log index that the scan must reach.
    async fn prepare_first_scan(&self) -> Result<LogIndex, ClientError> {
        let client = &self.context.client;
        // A trade that has left the outbox by now is in the log before `end_index`.
        self.ids.insert_queued_ids(self.context.outbox.iter_trades().map(|(trade, _)| trade));
        let (identity, first_date, last_date) = tokio::join!(
            client.get_identity(),
            self.find_first_date(client),
            find_last_date(client)
        );
        let (end_index, first_date) = (identity?.log_index, first_date?);
        let mut cursor = self.ids.0.borrow().scan.cursor;
        self.ids.update_last_date(last_date, self.get_today());
        if self.ids.0.borrow().scan.last_date.is_some_and(|date| date < first_date) {
            cursor = None;
        } else if cursor.is_none_or(|cursor| cursor < end_index) {
            // An earlier attempt may have stopped at unavailable history that is not needed.
            cursor = Some(self.find_start_index(first_date, cursor.unwrap_or(0), end_index).await);
        }
        self.ids.insert_hashes(Vec::new(), cursor);
        Ok(end_index)
    }

    fn get_today(&self) -> TradeDate {
        TradeDate::from_time_ms(self.context.disk.environment.get_time_ms())
    }

    /// Returns the retention floor, or an earlier date if the ledger's clock is ahead and may be rewound.
    async fn find_first_date(&self, client: &Client) -> Result<TradeDate, ClientError> {
        let directory = self.context.directory.get();
        let parameters = directory.parameters();
        let compute_floor =
            |date: TradeDate| TradeDate(date.0.saturating_sub(parameters.retention_days));
        let retention_floor = match client.get_network().await {
            // Release 0.4.0 lacks the query. Its floor follows the time of the last close.
            Err(ClientError::InvalidRequest(_)) => {
                let next_close_ms = client.get_status().await?.pipeline.next_close_ms.unwrap_or(0);
                let last_close_ms = next_close_ms.saturating_sub(parameters.batch_interval_ms);
                compute_floor(TradeDate::from_time_ms(last_close_ms))
            }
            network => network?.retention_floor,
        };
        Ok(retention_floor.min(compute_floor(self.get_today())))
    }

    /// Bisects the log for the last index through which no trade has `first_date` or a later date. The
    /// result is at least `min_index`.
    async fn find_start_index(
        &self,
        first_date: TradeDate,
        min_index: LogIndex,
        end_index: LogIndex,
    ) -> LogIndex {
        if self.genesis_date >= first_date {
            return min_index;
        }
        let (mut low_index, mut high_index, mut start_index) = (min_index, end_index, min_index);
        while low_index + 1 < high_index {
            let index = low_index.midpoint(high_index);
            match self.find_next_close(index, high_index).await {
                Ok(Some(close_time_ms)) if get_last_trade_date(close_time_ms) < first_date => {
                    (low_index, start_index) = (index, index);
                }
                Ok(_) => high_index = index,
                // Old history may be unavailable. Only an index that was checked can be the result.
                Err(_) => low_index = index,
            }
        }
        start_index
    }

    /// Returns the close of the batch that was collecting at `index`. It may be `None` if that batch froze
    /// after `max_index`.
    async fn find_next_close(
        &self,
        index: LogIndex,
        max_index: LogIndex,
    ) -> Result<Option<u64>, ClientError> {
        let Context { client, member, .. } = &*self.context;
        let read_close = async |client: Client| {
            let mut stream = client.subscribe((*member).into(), index);
            stream.expect_index(max_index);
            while stream.cursor() < max_index {
                for event in decode_events(&stream.next_page().await?.frames) {
                    if let (_, Event::FundingCalled(call)) = event.map_err(convert_error)? {
                        return Ok(Some(call.close_time_ms));
                    }
                }
            }
            Ok(None)
        };
        let attempts = client.list_replicas().into_iter();
        let attempts = attempts.map(|it| Box::pin(read_close(client.with_replica(it.id))));
        Ok(futures::future::select_ok(attempts).await?.0)
    }
}

/// Returns the last trade date that can have been accepted before rules 4, if the network can tell.
async fn find_last_date(client: &Client) -> Option<TradeDate> {
    let client = client.with_timeout(SCAN_TIMEOUT);
    let Ok(Answer::Activations(activations)) = client.query(&Query::Activations).await else {
        return None;
    };
    let (batch_id, _) = activations.into_iter().find(|(_, version)| *version >= RULES_4)?;
    let result = client.get_batch(batch_id).await.ok()??.certificate?.result;
    (result.rules_version >= RULES_4).then(|| get_last_trade_date(result.close_time_ms))
}

fn convert_error(error: kairn_protocol::DecodeError) -> ClientError {
    ClientError::InvalidResponse(error.to_string())
}

/// Returns the padded ids of the trades that `frames` accept, and the last trade date of their first
/// batch under rules 4 or later.
fn read_padded_ids(frames: &[u8]) -> Result<(Vec<DatedHash>, Option<TradeDate>), ClientError> {
    let (mut hashes, mut last_date) = (Vec::new(), None);
    for event in decode_events(frames) {
        match event.map_err(convert_error)?.1 {
            Event::TradeReceived { trade_date, trade_id, .. } => {
                hashes.extend(hash_padded_id(trade_date, &trade_id));
            }
            Event::CommandRecorded(recorded) => {
                let (Ok(Command::SubmitTrades(group)), Outcome::Applied(Receipt::Trades(acks))) =
                    (recorded.command.decode_command(), &recorded.outcome)
                else {
                    continue;
                };
                for (row, ack) in group.iter_rows().flatten().zip(acks.iter()) {
                    if let TradeAck::Accepted(_) = ack
                        && let Some(trade_id) = TradeId::from_parts(&group.id_prefix, row.id_suffix)
                    {
                        hashes.extend(hash_padded_id(group.trade_date, &trade_id));
                    }
                }
            }
            Event::Settled(it) if it.certificate.result.rules_version >= RULES_4 => {
                last_date.get_or_insert(get_last_trade_date(it.certificate.result.close_time_ms));
            }
            _ => {}
        }
    }
    Ok((hashes, last_date))
}
