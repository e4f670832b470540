# Of two `solve` commands for one run, the slower lost its exact energy

State: fixed

**Found by** checking a record of clients' requests, by a model.

**How it showed.** A command that was paused while the other ended gave null, with "the run exact-... has been deleted".

**Cause.** They share one search, and the first to see it end deletes it.

**Fix.** A command whose search is gone searches again, unless the training is gone too. For a while the client diagonalised small spaces itself, so that the first
reproduction, of H8, started no search. It now does so only where the ranks cannot: after a stop, or if no penalty holds Lz.

**Test.** `test_a_search_that_another_solve_has_ended_is_made_again` in `tests/api/test_one_step.py`
