# A padded id of 0.4.0 settles again without its space

Status: open

**Found by** a model reviewing release 0.5.0; one following up leads reproduced it.

**Symptom.** 0.4.0 accepted `"T1 "`. After the upgrade, `kairn submit` refused the unchanged file, the back office removed the space, and 700,000 was paid twice.

**Fixed part.** Kairn no longer provokes the correction. `submit` looks up the file's first such id, and sends the file if the network has it. The node then answers `duplicate`. See also F89.

**Open part.** A back office that removes the space by itself still gets a second trade, until that trade date leaves the retention window.

**Considered.** The index has only a hash of each id, so finding the padded forms of `"T1"` takes up to 50 look-ups for trailing spaces alone, for every new trade. The ledger cannot change its
results for those dates. What could work is a set of the member's padded ids, read once from its event stream over the retention window. Submissions would have to wait for that read,
which is days of trades for a dealer. It was not built.

**Tests.** `a_padded_trade_id_that_the_network_has_is_a_duplicate` (kairn). `repeat_without_its_padding_is_not_a_second_trade` (kairn-member) is expected to fail.
