# F530: the audit did not count a recent child of an old trade as overdue

Status: fixed

Simulation seed 201592 found it before a release.

**Symptom.** The audit reported that a delivery had settled in place of an older one, in a correct history. It would also have missed an overdue child that rolled.

**Cause.** To save a lookup, the auditor took the batch of a trade's number as a lower bound of its age. A split's child gets a new number, and keeps its parent's age.

**Fix.** The auditor always reads the age.

**Test.** `tampered_business_day::child_of_an_overdue_trade_is_overdue`.
