# Review against the libraries' source

A model that wrote none of the code read b33a73f against the source of openraft, tonic, hyper, h2, tower and rustls, at the versions of `Cargo.lock`.
It was also the second reader of the fixes and changed tests from cd77dda to b33a73f. A verdict comes from reading, unless it names a test.

It read all of `kairn-consensus` except its tests, the transport of `kairn-api`, the server of `kairn-http`, and the calls that carry commands in the client,
the gateway and the replica. It did not read the client's event stream, the backup's calls, the packing of 3540759, or the source of hyper-util, axum and webpki.

## Findings

None loses data. Each has a test that failed before its fix.

| finding | before the fix | test |
|---|---|---|
| **Nothing enforced A5's greatest age of a reading.** A replica that resumed from a stall combined its own clock with readings of any age. | Two clocks that were never wrong together moved the majority's time by their whole offset. | `reading_from_before_a_stall_forms_no_majority_with_a_later_one` |
| Dropping a channel and its response did not end a call whose request was unfinished. An abandoned append kept using a slow link, and a gateway that granted no window kept one of the member's connections for each attempt. The in-memory transport ends such a call, so no seed could show it. | The call was still open after 30 s. | `dropping_the_channel_and_the_response_ends_a_call_whose_request_is_open` |

- **The clock.** Removing old readings would also remove the upper bound. A leader whose ledger is ahead would then freeze by the ledger's time. So the last estimate
  and its bound follow the monotonic clock until every reading is recent.
- **The connection.** Ending the request's stream is not enough, because hyper does not poll a body while it waits for a window. The channel's tasks are cancelled instead.
  A call on a channel that stays in use still needs its request to end; the client, the gateway and openraft all end theirs.

## openraft 0.10.2

| assumption | source | verdict |
|---|---|---|
| A read with an age of zero uses no earlier acknowledgement. | `core/raft_core.rs`, `handle_get_linearizer`; `pending_read_queue.rs`, `drain_satisfied` | Holds: both comparisons are strict. |
| A deferred reply confirms no later read. | `replication/inflight_append_queue.rs`, `drain_acked` | Holds: it gets the earliest sending time of its log id. |
| A read index is in the leader's term. | `read_log_id.rs`, `ReadLogId::new` | Holds: it is at least the blank entry. |
| `stream_append` answers in order, and its pipeline is bounded. | `raft/stream_append.rs` | Holds: 64 appends. It ends at the first refusal. |
| A reply or a vote follows its sync. | `engine_impl.rs`, `handle_append_entries`; `raft_core.rs`, `handle_vote_request` | Holds for every success. A conflict is answered at once. |
| A group of writes is accepted or rejected whole, before a later message. | `raft_core.rs`, `write_entries`; `merged_raft_msg_receiver.rs` | Holds. |
| Only `limited_get_log_entries` feeds replication, and it may return nothing. | `stream_state.rs`, `read_log_entries` | Holds, but the source calls an empty result a violation that it tolerates. Check it at each upgrade. |
| An old request stream ends with its session. | `stream_state.rs`, `next_request` | Holds. |
| A conflicting previous entry truncates the log, except below the commit. | `ensure_log_consecutive`, `has_log_id` | Holds. Every id below the commit counts as equal, so `check_same_history` is needed. |
| A transfer from the leader to itself only ends the lease, for the whole term. | `raft_core.rs`, `HandleTransferLeader`; `utime.rs`, `touch` | Holds. |
| A restarted leader does not lead without an election. | `engine_impl.rs`, `startup` | Holds. |
| The metrics' channel closes when the core ends. | `raft/raft_inner.rs` | Holds: the handle has only receivers. |
| The server's metrics change rarely. | `raft_core.rs`, `report_metrics` | **No**: they include `last_leader_contact`, so a follower rebuilds its status for every append. The cost was not measured. |

## tonic 0.14.11, hyper 1.13.1, h2 0.4.21, tower 0.5.3 and rustls 0.23.49

| assumption | source | verdict |
|---|---|---|
| A truncated response is an error. | tonic, `codec/decode.rs`, `end_of_stream`; `status.rs`, `infer_grpc_status` | Holds, also between two messages. |
| A cancelled upload is not taken as complete. | tonic, `decode.rs`, `poll_frame` | tonic reports it as a normal end. `Checkpoints/Store` has its own `is_last`, and commands and bundles stand alone. |
| Dropping a response ends its call. | hyper, `proto/h2/client.rs`, `PipeToSendStream`; h2, `RecvStream::drop` | **No**, only before the response's headers. That was the second finding. |
| The connect timeout covers a custom connector, and a failed channel connects again. | tonic, `connect_with_connector_lazy`, `Reconnect::poll_ready` | Holds. |
| A cancelled call is not sent once the connection opens. | tower, `buffer/worker.rs`, `poll_next_msg` | Holds. |
| A reset drops the handler. | hyper, `proto/h2/server.rs`, `H2Stream::poll2` | Holds. |
| Keep-alive frees the connections of lost peers. | hyper, `h2/server.rs`, `h2/ping.rs` | Only after the HTTP/2 preface. A peer that is lost just before it stays until the table evicts it. |
| Unread heartbeats do no harm. | h2, `streams/counts.rs`, `record_data_frame` | Each small frame uses up to 255 bytes of half the connection's window. The connection ends after 16,000 or more, and is opened again. |
| `max_buf_size` bounds the headers; a short body is an error. | hyper, `h1/io.rs`, `parse`; `h1/decode.rs` | Holds. |
| The timeout of the headers also covers an idle connection. | hyper, `h1/conn.rs`, `poll_read_head` | Holds. |
| A handler is dropped when its client leaves. | hyper, `h1/conn.rs`, `mid_message_detect_eof` | Only once the close arrives, and the body has been read. See 9c0eb59 below. |
| A client must prove the key of its first certificate. | rustls, `server/tls13.rs`; `webpki/verify.rs`, `verify_tls13_signature` | Holds: authentication is mandatory by default, and `peer_certificates` is set after the proof. |
| No session is resumed. | rustls, `server/tls13.rs` | Holds. A client can ask for tickets, but `max_tls13_tickets` is 0 by default. |

## The last review's fixes

| commit | verdict |
|---|---|
| 4f4ffba, the epoch in a command | Correct in the ledger: the check precedes the use of the key, earlier rules give their old rejection, and a leader proposes no command before `BeginEpoch`. **One gap:** the node reads the epoch after it has looked up the trade's number. If a restore and the node's change of epoch both fall within that request's 30 s, the old number gets the new epoch. It is [closed](cursors.md#ids-that-a-restore-reuses). |
| 9c0eb59, the repeat of a queued trade | Correct once the node knows that the first caller has left. A back office that times out on a silent connection still counts as waiting, so its repeat can overtake the first copy. A request that is delayed before the node does the same, so the guarantees state this. |
| 25c7ee0, the failed download | Correct. A snapshot that cannot be decoded gives another error, so no peer can stop the replica with one. It had no test until d406bfe. |
| 7c73282, c009bfa, e74bc3c, f9679ba, 0b596ca, 51bd255, eff685f, 156b94b, 35ec2cf | No fault found. |

## Changed tests

The verdicts of [review-0.5.md](review-0.5.md) on 1bd0934, 2c4bfa1, 5e79ed6, 41dfb91, abed5f0, bfd17bf, c0da246 and 7c73282 stand. The others:

| commit | change | verdict |
|---|---|---|
| 10dcc47 | A5 and `wrong-clock` exclude a second wrong clock within 2.5 s of a correction. | **Narrower, and justified.** Clocks are read at different times, so some such interval is unavoidable. The checker is unchanged, and only shifts outside A5 are skipped. But the product did not keep the bound, and A5 omitted that a wrong time lasts until a majority answers with right clocks. |
| 3540759 | A packed record must lose a fifth of its bytes, in place of a quarter. | **Weaker**, on size only. The round trip is still asserted. |
| 6eb79bf | The promise check skips the status of a replica that has an abandoned disk and does not serve. | Acceptable: only that commit's new fault gets the exception, and no guarantee covers such a status. |
| 51bd255 | A lost command is sent again after the longest recent wait plus 3 s. | **Weaker**, as the product is: an overtaken one was sent again after 3 s. |
| 0b596ca | A 1-core batch has 3 million trades, in place of 4. | It follows the product. |
| 156b94b, 3560021 | Tests deleted with their code. | Right. |
| 38952ee, 631aa38, 4bb2581, fd830f7, c777227 | More faults, inputs and checks. | Stricter. |
