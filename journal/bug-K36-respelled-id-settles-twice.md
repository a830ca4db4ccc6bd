# A padded id of 0.4.0 settles again without its space

Status: open

**Found by** a model reviewing release 0.5.0; one following up leads reproduced it.

**Symptom.** 0.4.0 accepted `"T1 "`. After the upgrade, `kairn submit` refused the unchanged file, the back office removed the space, and 700,000 was paid twice.

**Fixed part.** Kairn no longer provokes the correction. `submit` looks up the file's first such id, and sends the file if the network has it. The node then answers `duplicate`. See also F89.

**Open part.** A back office that removes the space by itself still gets a second trade, until that trade date leaves the retention window.

**Tried.** The index has only a hash of each id, so a prototype asked a replica for each padded form of each new id, in batched queries. It found the padded trade. For ids of 12 characters, trailing spaces take 40 look-ups a row,
and gave 7,500 rows a second. Spaces at both ends take 860, and gave 500 rows a second. Both are one run of one client against one replica, in the test profile on a loaded machine.
Every member of a network that began before rules 4 would pay that for each new trade, and could not queue a trade during an outage. It was dropped.

**Considered.** The ledger cannot change its results for those dates. The node's archive of 0.4.0 has no ids. What could work is to read the member's stream once over the retention window, keep the lengths of the paddings
that it has, and look up only those forms. To be sound, the node must take no trade until that read ends, so an unreadable day of history would stop every member of an upgraded network. The bug needs a trade of 0.4.0 within the
retention window, and a back office that respells its own ids. It was not built.

**Tests.** `a_padded_trade_id_that_the_network_has_is_a_duplicate` (kairn). `repeat_without_its_padding_is_not_a_second_trade` (kairn-member) is expected to fail.
