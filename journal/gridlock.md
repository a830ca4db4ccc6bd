# Resolving gridlock

When most members are short of cash, the close of rules 5 settles 24% of the value where 68% is feasible. `kairn_netting::gridlock` solves
cash as a minimum-cost flow on pairs of members, and rounds it to whole trades. Its module comment has the steps.
