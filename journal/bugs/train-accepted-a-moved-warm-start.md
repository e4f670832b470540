# A repeated `train` accepted a warm start that had moved by under 1e-7

State: fixed

**Found by** a review of the code, by a model.

**How it showed.** The run went on from its old start without a word.

**Cause.** The allowance for starts that are adapted to other orbitals also covered values that are only copied.

**Fix.** Copied values must be equal.

**Test.** `test_a_warm_start_that_has_moved_a_little_is_refused` in `tests/api/test_sameness.py`
