//! Checks a run's records by naive recomputation.
//!
//! Each member's raw event stream is replayed against a plain model of its account (`member`). The
//! replays are compared with each other (`batches`), with what was sent and answered (`requests`),
//! and with what each replica said when asked directly (`reads`).

mod account;
mod batches;
mod member;
mod reads;
mod requests;
mod verdict;

use std::collections::HashMap;

use anyhow::{Context, bail};
use kairn_protocol::{BatchId, Event, LogIndex, MemberId, ReplicaId, StreamId, decode_events};
use rayon::prelude::*;

use self::verdict::check;
pub use self::verdict::{Check, Guarantee, Tally, Verdict};
use crate::{Exchange, Record};

/// A period, in Unix time, throughout which `replica` could exchange nothing with a majority.
#[derive(Clone, Copy, Debug)]
pub struct Isolation {
    pub replica: ReplicaId,
    pub start_ms: u64,
    pub end_ms: u64,
}

/// Checks every guarantee. It fails only if `records` cannot be decoded.
pub fn check_records(records: &[Record], isolations: &[Isolation]) -> anyhow::Result<Verdict> {
    let Some(Exchange::Started { genesis, member_count }) =
        records.first().map(|first| &first.exchange)
    else {
        bail!("the first record is not Started");
    };
    let mut verdict = Verdict::default();
    let mut pages = HashMap::<StreamId, Vec<&[u8]>>::new();
    let mut final_batch = BatchId(0);
    for record in records {
        match &record.exchange {
            Exchange::Page { stream, frames, .. } => pages.entry(*stream).or_default().push(frames),
            Exchange::Failure(cause) => check!(verdict, Liveness, false, "{cause}"),
            Exchange::Finished { batch_id } => final_batch = *batch_id,
            _ => {}
        }
    }
    let decode_stream = |stream: StreamId| -> anyhow::Result<Vec<(LogIndex, Event)>> {
        let events = pages.get(&stream).into_iter().flatten().flat_map(|page| decode_events(page));
        events.collect::<Result<_, _>>().with_context(|| format!("stream {stream}"))
    };

    let replays = (0..*member_count)
        .into_par_iter()
        .map(MemberId)
        .map(|member| member::replay_stream(member, decode_stream(member.into())?));
    let mut histories = Vec::new();
    for (history, member_verdict) in replays.collect::<anyhow::Result<Vec<_>>>()? {
        histories.push(history);
        verdict.merge(member_verdict);
    }
    let network_events = decode_stream(StreamId::NETWORK)?;
    let results = batches::check_batches(genesis, &network_events, &histories, &mut verdict);
    let is_complete = (1..=results.len() as u64).contains(&final_batch.0);
    check!(
        verdict,
        Liveness,
        is_complete,
        "the run did not finish; {} batches settled",
        results.len()
    );
    let trades = requests::check_trades(records, &histories, &mut verdict);
    requests::check_commands(records, &histories, &mut verdict);
    reads::check_reads(records, &histories, &results, &trades, &mut verdict);
    isolations.iter().for_each(|isolation| {
        reads::check_isolation(records, &network_events, isolation, &mut verdict)
    });
    Ok(verdict)
}
