# A start's gates hid that free electrons hop in blocked order

State: fixed

**Found by** independent testing of the fixes after release 0.5.0, by a model.

**How it showed.** Two up spins were evolved under bare terms, and `analyze` gave Sz = 0.49 where it should have asked for the order. No release had this bug.

**Cause.** Any inherited evidence displaced the counts that the state's own terms keep.

**Fix.** Those fill the gap, if the start shows none.

**Test.** `test_a_start_does_not_hide_that_free_electrons_hop_in_blocked_order` in `tests/api/test_meaning.py`.
