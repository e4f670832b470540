# Three tests had become weaker than in release 4f6ec22

State: fixed

**Found by** independent checking of the changed tests, by a model, with mutants.

**How it showed.** These passed: a peer key that ignores the secret, stored options that follow later defaults, and any violation at all in the sector's `slow/cores/one`.
The product had none of the first two faults.

**Cause.** The first test derived only its right key in the new way. The second patched defaults in a process that no longer merges them. The third was marked as expected to fail as a whole.

**Fix.** Both keys are derived alike, the merge is also called directly, and only the claim of 5 steps is excused. That excuse is not strict, since it depends on the machine's speed.

**Test.** `tests/storage/etcd/test_access.py`, `tests/cluster/test_stored_options.py` and `tests/faults/test_trials.py::test_long_trials`.
