# One flipped bit made a replica abandon its whole log

Status: fixed

Models testing the replicas and stored data found two ways. A repeated submission read a damaged index block on two of three replicas. Or a record that a snapshot covered was damaged on two, and they restarted. Both ended in a lost majority.

**Causes.** A damaged snapshot was quarantined, the replica started at the genesis, and a purged log cannot continue from there. And opening the log failed on any damaged record, needed or not.

**Fix.** A replica that has a purged log and no snapshot first fetches a peer's certified snapshot that its log continues, and keeps log and vote. It abandons the log only if a majority answers without it and none supplies one.
Opening the log skips damage below the snapshot's index: it finds the next record by the length field or a sync marker, and the record's checksum proves its index.

**Rejected.** Not restarting: a lookup must be exact, and no peer has the file, because salts differ. Correcting one bit by its checksum fixes only one bit.

**Cost.** The replica answers nobody while it fetches. It still restarts, so with another replica down it waits for that one in Rejoin (K7). A damaged record after the snapshot is still a lost disk,
as is the header of the segment that has the snapshot's entry. A peer of 0.5.0 supplies no snapshot this way.

**Tests.** `repeated_trades_stop_no_majority_whose_index_files_are_damaged`, `damaged_log_records_that_a_snapshot_covers_cost_no_log`, `damage_below_the_first_needed_record_loses_no_later_record`.
