# `solve` believed a search that 0.4.0 had left unfinished

State: fixed

**Found by** independent testing of upgrades, by a model.

**How it showed.** 0.4.0 was interrupted while it sought the exact energies of nearly equilateral H3+. After the upgrade the same `solve` reported a second energy that was 6e-7 too high.

**Cause.** It resumed any run with its search's name. That one looked in too few symmetries, which only `exact` checked.

**Fix.** The search has a new name. One with the old name is removed, and the energies are found again.
The record's `polishes` could not have told the two apart, since a search that 0.4.0 only created gets it too.

**Test.** `tests/cluster/test_exact_runs.py::test_a_search_that_an_earlier_release_left_is_not_believed`
