# K25: lesser security holes

Status: open

**Found by** a model reading the records of release 0.5.0.

**How it showed.** A backup shows every trade to whoever can read its files. Handshakes from many addresses can displace those of members. A faulty gateway uses the network's
capacity until it is removed. Pair keys have no forward secrecy. A member can probe for its counterparty's trade ids, or use one first. `keygen` writes the recovery key beside the signing key.

**Cause.** Each is a limit of the design; see [the review](../review.md).

**Why it is open.** None moves an asset or gives a wrong answer, and each fix is a feature, such as encrypted backups.

**Test.** `test_backup_reveals_no_trade_without_a_key` in `tests/known_issues`, which is expected to fail.
