//! Checks a run's records by naive recomputation.
//!
//! Each member's raw event stream is replayed against a plain model of its account (`member`). The
//! replays are compared with each other (`batches`), with what was sent and answered (`requests`),
//! with what each node reported (`nodes`), and with what each replica said when asked (`reads`).

mod account;
mod batches;
mod member;
mod nodes;
mod reads;
mod requests;
mod sums;
mod trade_index;
mod verdict;

use std::{collections::HashMap, str::FromStr};

use anyhow::{Context, bail};
use bytes::Bytes;
use kairn_protocol::{
    BatchId, BatchResult, Event, Genesis, LogIndex, MemberId, NetworkId, ReplicaId, StreamId,
    decode_events,
};
use rayon::prelude::*;

pub use self::verdict::{Check, Guarantee, Summary, Tally, Verdict};
use self::{
    member::MemberHistory,
    trade_index::{TradeIndex, TradeIndexBuilder},
    verdict::check,
};
use crate::verification::{Exchange, Record, reader::truncate_page, record::hash_pages};

/// A period, in Unix time, throughout which `replica` could exchange nothing with a majority.
#[derive(Clone, Copy, Debug)]
pub struct Isolation {
    pub replica: ReplicaId,
    pub start_ms: u64,
    pub end_ms: u64,
}

impl FromStr for Isolation {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let numbers = text.split(':').map(str::parse).collect::<Result<Vec<u64>, _>>()?;
        let [replica, start_ms, end_ms] = numbers[..] else {
            bail!("expected REPLICA:START_MS:END_MS")
        };
        Ok(Self { replica: ReplicaId(replica), start_ms, end_ms })
    }
}

/// The replayed streams, against which the records are then checked.
pub(crate) struct Checker {
    network_id: NetworkId,
    network_events: Vec<(LogIndex, Event)>,
    histories: Vec<MemberHistory>,
    results: Vec<BatchResult>,
    trades: TradeIndex,
    verdict: Verdict,
}

impl Checker {
    /// Replays the pages that `read_stream` returns for each stream. Only the streams that are being
    /// replayed are in memory.
    pub fn replay_streams(
        genesis: &Genesis,
        member_count: u16,
        read_stream: impl Fn(StreamId) -> anyhow::Result<Vec<Bytes>> + Sync,
    ) -> anyhow::Result<Self> {
        let index_builder = TradeIndexBuilder::new();
        // In order of id, so that a workload's dealer, whose stream is the longest, starts first.
        let replays = (0..member_count).map(MemberId).par_bridge().map(|member| {
            let replay = member::replay_stream(member, read_stream(member.into())?);
            let (mut history, verdict) =
                replay.with_context(|| format!("cannot decode the stream of member {member}"))?;
            index_builder.insert_trades(std::mem::take(&mut history.accepted));
            Ok((member, history, verdict))
        });
        let mut replays = replays.collect::<anyhow::Result<Vec<_>>>()?;
        replays.sort_unstable_by_key(|(member, ..)| *member);
        let (mut histories, mut verdict) = (Vec::new(), Verdict::default());
        for (_, history, member_verdict) in replays {
            histories.push(history);
            verdict.merge(member_verdict);
        }
        let pages = read_stream(StreamId::NETWORK)?;
        let network_events = pages.iter().flat_map(|page| decode_events(page));
        let network_events = network_events
            .collect::<Result<Vec<_>, _>>()
            .context("cannot decode the network stream")?;
        let results = batches::check_batches(genesis, &network_events, &histories, &mut verdict);
        let trades = index_builder.build_index(&mut verdict);
        let network_id = genesis.compute_network_id();
        Ok(Self { network_id, network_events, histories, results, trades, verdict })
    }

    /// Checks the trades in `records`. The caller passes the result to [`Self::finish_checks`].
    pub fn check_submissions(&self, records: &[Record]) -> Verdict {
        let mut verdict = Verdict::default();
        for record in records {
            requests::check_submission(record, &self.trades, &mut verdict);
        }
        verdict
    }

    /// Checks `records`, which need not include the trades that went through member nodes.
    /// `hash_stream` returns the checksum of a replayed stream through a log index.
    pub fn finish_checks(
        self,
        submissions: Verdict,
        records: &[&Record],
        isolations: &[Isolation],
        hash_stream: impl Fn(StreamId, LogIndex) -> Option<u128>,
    ) -> Verdict {
        let Self { network_id, network_events, histories, results, trades, mut verdict } = self;
        verdict.merge(submissions);
        let (mut final_batch, mut has_drained) = (BatchId(0), false);
        for record in records {
            match record.exchange {
                Exchange::Failure(ref cause) => check!(verdict, Liveness, false, "{cause}"),
                Exchange::Finished { batch_id, is_drained } => {
                    (final_batch, has_drained) = (batch_id, is_drained);
                }
                Exchange::StreamCopy { stream, replica, through_index, checksum } => check!(
                    verdict,
                    IdenticalStreams,
                    hash_stream(stream, through_index) == Some(checksum),
                    "replica {replica} serves other bytes for stream {stream}"
                ),
                _ => {}
            }
        }
        let is_complete = (1..=results.len() as u64).contains(&final_batch.0);
        check!(
            verdict,
            Liveness,
            is_complete,
            "the run did not finish; {} batches settled",
            results.len()
        );
        requests::check_accepted_trades(&trades, has_drained, &mut verdict);
        requests::check_commands(records, &histories, &mut verdict);
        nodes::check_nodes(records, network_id, &histories, &results, final_batch, &mut verdict);
        reads::check_reads(records, &histories, &results, &trades, &mut verdict);
        for isolation in isolations {
            reads::check_isolation(records, &network_events, isolation, &mut verdict);
        }
        verdict.count_latencies();
        verdict
    }
}

/// Checks every guarantee. It fails only if `records` cannot be decoded.
pub fn check_records(records: &[Record], isolations: &[Isolation]) -> anyhow::Result<Verdict> {
    let Some(Exchange::Started { genesis, member_count }) =
        records.first().map(|first| &first.exchange)
    else {
        bail!("the first record is not Started");
    };
    let mut pages = HashMap::<StreamId, Vec<Bytes>>::new();
    for record in records {
        if let Exchange::Page { stream, frames, .. } = &record.exchange {
            pages.entry(*stream).or_default().push(frames.clone());
        }
    }
    let read_stream = |stream| Ok(pages.get(&stream).cloned().unwrap_or_default());
    let checker = Checker::replay_streams(genesis, *member_count, read_stream)?;
    let submissions = checker.check_submissions(records);
    let hash_stream = |stream, through_index| {
        let pages = pages.get(&stream)?.iter().map(|page| truncate_page(page, through_index));
        Some(hash_pages(pages))
    };
    Ok(checker.finish_checks(submissions, &Vec::from_iter(records), isolations, hash_stream))
}
