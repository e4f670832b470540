# The overlap of two runs changed its last bits with the ranks

State: fixed

**Found by** a model, which compared runs under faults with their twins. No value was wrong.

**How it showed.** `overlap` and `transition` of trained runs differed by 1e-16 with another `--ranks`, while other analyses kept their bits.

**Cause.** Both were planned for the ranks of the moment, unless one state came from `exact`.

**Fix.** Every pair with a run in it is planned like the run with the finer split. Two plain circuits have no split, and are still planned for the ranks.

**Test.** `tests/cluster/test_pairs_of_runs.py`.
