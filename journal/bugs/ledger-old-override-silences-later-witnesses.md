# An old `sole-survivor` silenced later witnesses

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** A backup was tried out with that file. Coordinators that were later started on those folders served step 10 to a client that had seen step 30. A second restore, in turn, did not silence a worker.

**Cause.** Overrides were counted in the ledger, so the count branched and went back with each copy.

**Fix.** Positions and overrides have time stamps, and the counts of 0.4.0 come before all of them. Nothing but a clock orders two branches that never met.
An override always silences the witnesses that have been heard, whatever the clocks say. For the others, clocks must be right to within the time between the two events.

**Test.** `tests/cluster/test_alarm.py::test_a_word_for_a_copy_silences_nothing_that_its_original_did_later`, `test_a_second_restore_silences_the_absent_witnesses_of_the_first`.
