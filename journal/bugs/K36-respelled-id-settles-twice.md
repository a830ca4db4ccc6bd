# A padded id of 0.4.0 settles again without its space

Status: fixed

**Found by** a model reviewing release 0.5.0; one following up leads reproduced it.

**Symptom.** 0.4.0 accepted `"T1 "`. After the upgrade, `kairn submit` refused the unchanged file, the back office removed the space, and 700,000 was paid twice.

**Cause.** The ledger's index has only a hash of each id, so nothing related the two spellings.

**Fix.** `submit` sends a file whose padded id the network has (see also F89). The node's API rejects a row whose id the member has with padding on that date, unless the network has the id without padding too.
It reads those ids from its stream (`api/padded_ids.rs`): it bisects the log for the start of the retention window, reads until a batch of rules 4, and stores the result. Ids in an inherited outbox count too.

**Rejected.** A prototype asked a replica for each padded form of each new id. For ids of 12 characters, trailing spaces take 40 look-ups a row, and gave 7,500 rows a second. Spaces at both ends take 860, and gave 500.
Both are one run of one client against one replica, in the test profile on a loaded machine. It also could not queue a trade during an outage. The ledger cannot change its results for those dates, and the node's archive of 0.4.0 has no ids.

**Cost.** None if the genesis has rules 4. If the activation has left the window, four queries once per data directory, or one bisection while the replicas run 0.5.0. Otherwise one read of the window's stream, during which
trades of the affected dates get 503, and a second subscription until the activation. Later starts read the file, and before the activation also the stream after its cursor ([F179](F179-restart-forgets-padded-id.md)). The check itself needs no network. Lost history in the window would refuse those dates, so `skips_padded_id_check` turns the check off.

**Limits.** The check is in the API, so a program that signs its own groups has none. An id that a counterparty on 0.4.0 submits later is known only once the node has read it.

**Tests.** `a_padded_trade_id_that_the_network_has_is_a_duplicate` (kairn). `repeat_without_its_padding_is_not_a_second_trade` and `padded_id_is_found_on_the_first_date_of_the_retention_window` (kairn-member).
There, `only_dates_of_the_window_up_to_the_activation_wait_for_the_stream` and `node_that_skips_the_padded_id_check_does_not_wait_for_its_stream` cover the cost. The fix caused [F178](F178-member-upgraded-first-refuses-trades.md).

**Since 0.7.0** ([upgrade.md](../upgrade.md)). The scan is gone. A node refuses the dates on which such an id can exist, unless `skips_padded_id_check` is set. The test is `repeat_of_a_padded_id_without_its_padding_is_not_a_second_trade`.
