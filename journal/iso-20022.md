# ISO 20022

## The problem

No member's back office speaks Kairn's CSV or JSON. The CSV reader had also shown that guessing which extra fields matter cannot be
finished ([input files](input-files.md)). A sese.023 has hundreds of optional elements, and many of them change what should settle.

The targets were 20,000 messages a second in both directions, bounded memory, and no lost or doubled trade after a crash.

## Decisions

Only the chosen options were built, so the others have reasons and no numbers.

| question | chosen | others |
|---|---|---|
| Which elements pass? | One table of paths, each read, ignored, or limited to some values. Any other path rejects the message. | Types generated from the schemas accept everything, so the same table would still be needed, for each of five versions. A list of harmful elements is never complete. |
| A defect late in a file | Read the file twice, and send nothing if the first pass fails. It doubles the parsing. | One pass applies half of a cut file. Keeping the messages takes memory in proportion to the file. |
| A party's own reference | Rejected if this member trusts the counterparty. | A member cannot read the agreements that others grant it. It need not: a trade settles twice only if both trust, and then both reject. Always rejecting would stop the member that submits alone. |
| A UTI and a different `CmonId` | The UTI is the id, but does not count as common. | A counterparty whose version has no `UnqTxIdr` sends only `CmonId`. Under mutual trust that would be a second trade. |
| `DtTm` as the trade date | Accepted only if the local and the UTC date agree. | The UTC date differs from the `Dt` that the counterparty writes, and the local date differs between two spellings of one instant. Either gives a trade two identities. |
| `SfkpgAcct` | The member's BIC, or a declared id. | Ignoring it books a client's trade to the member's account without a word. |
| Outbound files | Up to 10,000 messages in a file. | A file for each message needs a sync for each. |
| The event cursor | In the same log as the pending trades. | Events name trades by number, so a separate cursor could disagree with that table after a crash. |
| Message ids | A hash of the file and the message's index, or of the trade's number and its count of statuses. | A counter depends on how files and events interleave, which differs after a restart. |
| After a restore | The connector stops. | Resuming would leave void confirmations in the back office without notice. |

The `TxId` of a new trade is stored only after the network's answer. That is safe because a restart repeats the interrupted chunk before it reads any event,
and it saves a sync for each chunk.

## Measurements

One machine (AMD EPYC), with a load average above 100 from other jobs on its other cores. Six cores ran three replicas, two member nodes and the client,
with batches of 2 s. The build was optimised, without LTO. A message has 870 bytes.

`cargo run --release -p kairn-connector --example iso20022_rate -- FILE BIC`, on one core with 100,000 messages, three runs:

| | messages a second | on a shared core, under `perf` |
|---|---|---|
| read sese.023 | 71,000; 72,000; 78,000 | 32,000 |
| write sese.025 | 311,000; 265,000; 331,000 | 106,000 |

`kairn submit --format iso20022`, until the last acknowledgement, one run each:

| messages | time | CPU | peak memory |
|---|---|---|---|
| 1 | 0.02 s | | 23 MiB |
| 1,000 | 0.04 s | | 24 MiB |
| 100,000 | 3.3 s | 3.1 s | 43 MiB |
| 500,000 | 14.1 s | 13.2 s | 48 MiB |

The two passes of the parser take nearly all of that time. Its profile is flat: no function has over 10%. Parsing files in parallel is the next step, if one is needed.

The connector's directories, one run each. Each trade gets a sese.024 and a sese.025:

| input | last sese.024 | last sese.025 | peak memory so far |
|---|---|---|---|
| 1 message | 0.07 s | 1.0 s | 24 MiB |
| 100,000 in one file | 3.8 s | 5.1 s | 95 MiB |
| 500,000 in one file, events after the file | 19.3 s | 26.9 s | 322 MiB |
| 10,000 files of one message | 1.2 s | 2.1 s | |
| 500,000 in one file, events after each 100,000; a new process | 27.1 s | 28.5 s | 130 MiB |

The last row was the first design: 17,600 trades a second for a long file, with 35,000 messages a second written. That is below the target.
One thread parsed each message twice and wrote two for it, and was busy for 24.6 s of the 28.5 s.

### Parsing beside the replies

`perf` gave about half of that thread to the two passes. Both now run on a second thread, at most 20,000 messages ahead, and the first pass converts no message.
The writer also scans paths as bytes, and reuses its buffer. These changes were measured only together.

One file of 500,000 sese.023, until the last sese.025, under rules 6. The programs alternated on 20 cores of a machine with a load average of 65 to 92:

| | trades a second, three runs | CPU | peak memory |
|---|---|---|---|
| one thread | 19,200; 20,400; 18,900 | 21 to 23 s | 135 MiB |
| **two threads** | 29,100; 25,700; 25,500 | 19 to 22 s | 166 MiB |

Each trade is one message read and two written. The gain is the overlap: the CPU time hardly changed, so the writer's changes gave less than its share of the profile suggested.
A long file's first pass still precedes all other work on it. Storing the parsed messages would save the second pass, but not that wait, and was not built.

## What went wrong

- The first version read events only between files, so it remembered every `TxId` of a long file. It now reads them after each 100,000 messages.
- The written test messages were all valid, but the statement of a `kairn init` network was not: its opening cash had 19 digits, and the schemas allow 18.
  Test networks now start with less. A real value of 19 digits is still written exactly, because rounding would be worse.
- quick-xml panics if the encoding is changed after it has decoded past the declaration. The parser changes it only at the first event.
- Both published sese.023 samples are rejected as they stand, with the path: one names its parties by proprietary ids, and one has a free-text processing instruction.
  The latter is accepted in its envelope once that text and its partial indicator are removed and its parties, ISIN, dates and reference are the network's. Its sese.020 then applies unchanged.
