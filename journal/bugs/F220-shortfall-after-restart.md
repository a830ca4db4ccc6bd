# F220: without readmission, a restart makes the shortfall too small

Status: fixed

A model testing the core found it, in two random runs of three. The directed case showed in two runs of two. It is minor.

**Symptom.** In the case of F121, `/v1/pending` gives a shortfall of 12. After a restart of the node it gives 5, which settles nothing, until a batch has settled: so for the whole of a pause.
In the random runs, whole assets were missing from the list. I17 says that `/v1/pending` has the full shortfalls, and M8 that a member's nodes keep the same books.

**Cause.** `Books::exclusion_shortfalls` is set in `settle_batch` (`kairn-member/src/books/settlement.rs`), and is not in the checkpoint.

**Fix.** That of [F211](F211-shortfall-ignores-later-withholding.md): a read computes the amount from the rolled trades and the last batch's cover, which a restart rebuilds from the stream.

**Rejected.** Storing it in the checkpoint, which changes its format.

**Test.** `test_deposit_of_the_shortfall_settles_the_trade`, with a restart during a pause.
