# A rebuild never ended on a half-full disk, and a full disk ended a download

Status: fixed

Models testing the replicas and stored data found both.

**Causes.** A rebuild quarantined the intact history and copied it again, and each step waited for the other's space. Every I/O error of a snapshot's download was fatal, although a failed temporary file damages nothing.

**Fix.** A replica with a damaged snapshot keeps its history in place (`F5-damage-abandons-log.md`). Where it is still quarantined, verified chunks are renamed back. A download starts only if it leaves 1 MiB for the log,
and after a full disk its files are removed and the leader offers it again.

**Limit.** The damaged snapshot stays in quarantine beside its replacement until the rebuild ends. A full disk under a write of the log still stops the replica.

**Tests.** `rebuild_moves_the_quarantined_history_back_instead_of_copying_it`, `full_disk_during_a_snapshot_download_only_delays_the_replica`.
