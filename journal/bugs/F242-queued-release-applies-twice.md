# F242: the release of a queued trade applies twice under one idempotency key

Status: fixed

A model testing the fix of [F36](F36-queued-trade-cannot-be-held-in-pause.md) found it. That fix caused it.

**Symptom.** A member releases a held trade that is still `queued`, and its connection closes before the answer. The release applies, but its key stays unused. The repeat with that key then acts as a new request:

- The trade was accepted without the hold, and the member held it again. The repeat lifts that later, confirmed hold, so the trade can settle. Of 60 disconnections spread over 0.5 to 140 ms, 8 did this; it showed in 2 of 2 runs, and never for accepted trades.
- The trade has settled because of the release. The repeat gets 422, "is not an unsettled trade of the signer", which says that the release changed nothing. A run that killed nodes under load gave this answer once.

It breaks M7, I15 and I16: a repeat "gets the first result and changes nothing". By the code, a crash of the node has the same window, and a hold is applied twice in the same way.

**Cause.** `execute_once` (`kairn-member/src/api/commands.rs`) sent `SetIdHolds` without the key, in `instruct_queued_trade`. Only after that command's answer and a query did an empty `Instruct` use the key. A closed connection drops the handler in between.
The withdrawal of a queued trade had the same window: its repeat got 404, or found the id on another date.

**Fix.** The first command that changes anything carries the key: `InstructId` (rules 5) holds, releases or withdraws one id. Its receipt has the date and the ledger's next trade number.
A trade with a lower number was accepted first, so the command did nothing, and a second one instructs it by number under a derived key. The first attempt and each repeat decide that from the stored receipt (`execute_to_completion`).
A request that fails to resolve its names also looks for a stored result again, because an earlier attempt may have applied meanwhile.

**Rejected.** A key on `SetIdHolds` alone: a repeat cannot tell whether the trade was accepted before the mark, so its second step either applies twice or is lost. A task of its own covers a closed connection, but no crash.

**Cost.** One more command and receipt in rules 5, and one more query. A single withdrawal now fails (422) if the member has 2^21 marks; it used to succeed without being final.
After an interrupted withdrawal, the row stays `queued` until the ledger has room, and is then rejected.

**Test.** `interrupted_instructions` (kairn-member) closes the connection at each query of a hold, a release and a cancellation, with and without an acceptance just before the first command. It repeats each request on the same node,
after a restart and after a promotion. All three tests failed without the fix. `instruction_of_an_id_changes_only_a_trade_from_its_next_number_on` (kairn-ledger); the auditor's random histories include the command.
