# K18: two clocks that were wrong one after the other counted as a majority

Status: fixed

Seed 2006138 of the simulation found it, and release 0.5.0 narrowed assumption A5 and the fault. A model acting as a tester then showed it on real processes: a batch was certified a week ahead.

**Cause.** A fresh reading of one clock was combined with a reading of another that was up to 2.5 s old.

**Fix.** A clock that has jumped moves no bound past the estimate until every other clock has been read again. The clocks that then count were all wrong at one moment, unless one was
corrected and wrong again by the same amount between two polls. A5 and the `wrong-clock` fault are as they were before.

**Cost.** A real step of a majority's clocks is followed one poll later, about 0.5 s.

**Test.** `clocks_that_are_wrong_one_after_the_other_form_no_majority`.
