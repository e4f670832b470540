# A program of `open_run` is not replayed on another processor (K255)

State: open

**Found by** independent testing of the known bugs, by a model.

**How it showed.** With other BLAS kernels, SciPy's third point differed in its last digits, and the replay was refused.

**Cause.** The ledger keeps only a hash of each point.

**Fix.** None was tried yet. It would have to keep the points, and answer for one that is close. Such differences may grow from step to step, so that could only delay the refusal.

**Test.** `tests/open/test_stays.py::test_a_program_is_replayed_whose_points_differ_in_their_last_bit` is expected to fail.
