# F107: `key recover` and `key rotate` hung in a locked directory

Status: fixed

A model testing the clients found it, in the fix of F27. With a key file in the directory of a running cluster, the command never returned.

**Cause.** It waited for the directory's lock, which a cluster or a node holds for as long as it runs.

**Fix.** It locks `FILE.lock`, and fails at once if another run holds that.

**Cost.** The empty file stays, because its removal would let two runs lock different files.

**Test.** `a_rotation_ignores_the_lock_of_its_directory_and_refuses_a_concurrent_one`.
