//! The rejected layouts. They store only the trades, as varint rows, without signatures, checksums,
//! funding calls or statements. Their extents are listed in memory.

use kairn_platform::Environment;
use kairn_protocol::*;

use crate::{Corpus, measure_cost};

/// The trades in 8 MiB of events, which the product writes together.
const SEGMENT_TRADES: usize = 100_000;

#[derive(Clone, Copy, Debug)]
enum Layout {
    /// The log is the history. Each member has a list of offsets into it.
    LogReferences,
    /// Each party has its own copy of the row.
    MemberRows,
    /// One block for each pair of members.
    PairBlocks,
}

/// The rows of all accepted trades, in log order.
#[derive(Default)]
struct Log {
    bytes: Vec<u8>,
    /// The end of each row in `bytes`, its submitter and its receiver.
    rows: Vec<(usize, u16, u16)>,
}

fn build_log(corpus: &Corpus) -> Log {
    let mut log = Log::default();
    corpus.visit_entries(|_, events| {
        for (stream, event) in events.iter().filter(|(_, event)| event[0] == 1) {
            if let Ok(Event::CommandRecorded(record)) = decode(event)
                && let Ok(Command::SubmitTrades(group)) = record.command.decode_command()
            {
                for row in group.iter_rows().map(Result::unwrap) {
                    encode_into(&row, &mut log.bytes);
                    log.rows.push((log.bytes.len(), stream.0 as u16 - 1, row.terms.counterparty.0));
                }
            }
        }
    });
    log
}

fn measure_layout(corpus: &Corpus, environment: &Environment, log: &Log, layout: Layout) {
    let (directory, member_count) = (tempfile::tempdir().unwrap(), corpus.streams.len() - 1);
    let [log_file, file] = ["log", "history"]
        .map(|name| environment.file_system.create_file(&directory.path().join(name)).unwrap());
    if let Layout::LogReferences = layout {
        log_file.write_all_at(&[&log.bytes[..], &[0; 8192]].concat(), 0).unwrap();
        log_file.sync_data().unwrap();
    }
    let (mut extents, mut length) = (vec![Vec::new(); member_count], 0);
    let write = measure_cost(|| {
        let block_count =
            if let Layout::PairBlocks = layout { member_count.pow(2) } else { member_count };
        let (mut blocks, mut start, mut segment) =
            (vec![(Vec::new(), 0); block_count], 0, Vec::new());
        for rows in log.rows.chunks(SEGMENT_TRADES) {
            for &(end, submitter, receiver) in rows {
                let [low, high] =
                    [submitter.min(receiver), submitter.max(receiver)].map(usize::from);
                let targets = if let Layout::PairBlocks = layout {
                    &[low * member_count + high][..]
                } else {
                    &[low, high]
                };
                for target in targets {
                    // The distance in the log also stands for the trade's number.
                    let (block, last_start) = &mut blocks[*target];
                    encode_into(&(start - std::mem::replace(last_start, start)), block);
                    if !matches!(layout, Layout::LogReferences) {
                        block.extend_from_slice(&log.bytes[start..end]);
                    }
                }
                start = end;
            }
            segment.clear();
            for (index, (block, _)) in blocks.iter_mut().enumerate().filter(|it| !it.1.0.is_empty())
            {
                let extent = (length + segment.len() as u64, block.len());
                extents[index % member_count].push(extent);
                if let Layout::PairBlocks = layout {
                    extents[index / member_count].push(extent);
                }
                segment.append(block);
            }
            file.write_all_at(&segment, length).unwrap();
            length += segment.len() as u64;
        }
        file.sync_data().unwrap();
    });

    let (mut expected_sums, mut start) = (vec![0; member_count], 0);
    for &(end, submitter, receiver) in &log.rows {
        let row: TradeRow = decode(&log.bytes[std::mem::replace(&mut start, end)..end]).unwrap();
        [submitter, receiver]
            .into_iter()
            .for_each(|it| expected_sums[usize::from(it)] += row.terms.amount);
    }
    let check_member = |member: usize| {
        let (mut sum, mut log_offset, mut block) = (0, 0, Vec::new());
        let (mut page, mut page_offset) = ([0; 4096 + 128], usize::MAX);
        for &(offset, length) in &extents[member] {
            block.resize(length, 0);
            file.read_exact_at(&mut block, offset).unwrap();
            let mut input = &block[..];
            while !input.is_empty() {
                log_offset += decode_next::<usize>(&mut input).unwrap();
                let row: TradeRow = if let Layout::LogReferences = layout {
                    if std::mem::replace(&mut page_offset, log_offset & !4095) != page_offset {
                        log_file.read_exact_at(&mut page, page_offset as u64).unwrap();
                    }
                    decode_next(&mut &page[log_offset - page_offset..]).unwrap()
                } else {
                    decode_next(&mut input).unwrap()
                };
                sum += row.terms.amount;
            }
        }
        assert_eq!(sum, expected_sums[member]);
    };
    let audit = measure_cost(|| (0..member_count).for_each(check_member));
    let [write_ns, audit_ns] = [write, audit].map(|cost| cost.cpu_ns / corpus.trade_count);
    let bytes = length as f64 / corpus.trade_count as f64;
    println!("{layout:?}: {bytes:.1} bytes; write {write_ns} ns, all streams {audit_ns} ns");
    for (name, stream) in corpus.readers {
        file.evict_prefix(length);
        log_file.evict_prefix(log.bytes.len() as u64);
        measure_cost(|| check_member(stream.to_index() - 1)).print_member_read(name);
    }
}

/// What entropy coding would save of the log's rows, in entries of 256 KiB.
fn measure_log_compression(corpus: &Corpus, log: &Log) {
    let (mut compressor, mut length) = (zstd::bulk::Compressor::new(1).unwrap(), 0);
    let cost = measure_cost(|| {
        length = log.bytes.chunks(256 << 10).map(|it| compressor.compress(it).unwrap().len()).sum();
    });
    let [before, after] = [log.bytes.len(), length].map(|it| it as f64 / corpus.trade_count as f64);
    println!(
        "zstd on the log's rows: {before:.1} to {after:.1} bytes, {} ns",
        cost.cpu_ns / corpus.trade_count
    );
}

pub fn measure_prototypes(corpus: &Corpus, environment: &Environment) {
    let log = build_log(corpus);
    measure_log_compression(corpus, &log);
    for layout in [Layout::LogReferences, Layout::MemberRows, Layout::PairBlocks] {
        measure_layout(corpus, environment, &log, layout);
    }
}
