# The ranks of `exact` could not be handed over if H psi borrowed rotated rows

State: fixed

**Found by** independent testing of handovers, by a model.

**How it showed.** The spare's rehearsal raised `ZeroDivisionError`, so the vectors were lost and computed again.

**Cause.** Ranks agree on the smallest team by an exchange, and in a rehearsal its answer is made up.

**Fix.** A rehearsal takes rounds that depend on no team. It also clears the checksum of the copies, which made-up ones had left unbalanced for the next request.

**Test.** `tests/rank/test_eigen.py::test_a_rehearsal_that_borrows_in_several_rounds_is_alike_on_any_threads`
