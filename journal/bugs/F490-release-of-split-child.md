# F490: the release of a child that was split again does not end a dispute

Status: fixed

A model found it with random instructions, splits and defaults on real processes. Nothing settles wrongly.

**Symptom.** The buyer submits other terms for `T1`, which holds it. The seller splits `T1`, and then `T1·2`. The buyer's release of `T1·2` gets 409 `superseded`, although no later request exists,
and `T1·3` and `T1·4` stay held. A release of `T1`, or of each pending child, works.

**Cause.** A release ends a dispute only with the digest of the trade's terms. For a child, the node computed that from the child's own row (`kairn-member/src/instructions.rs`), which the books no longer have once it is split.

**Fix.** The node takes the digest from any pending trade of the family.

**Test.** `tests/regressions/instructions/test_release_of_split_child.py`.
