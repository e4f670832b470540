# A refused `verify --repair` turned a finished run into `refused`

State: fixed

**Found by** independent testing of the operator's tools after 0.5.0, by a model.

**How it showed.** A training with `--min-ranks 2` was done, and one of two machines was drained. The repair was refused with advice about an option that `verify` lacks, and the run stayed `refused` at step 3 of 3.

**Cause.** The repair ran with the run's stored options, and its end was recorded as the run's state.

**Fix.** A repair takes whatever ranks there are. If it is refused even so, the run gets its earlier state back.

**Test.** `test_a_repair_takes_fewer_ranks_and_a_refused_one_leaves_the_run_done` in `tests/cluster/test_replans.py`.
