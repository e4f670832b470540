# After Ctrl-C, `sweep` started a new private cluster and trained on

State: fixed

**Found by** independent testing of the client and the command line, by a model.

**How it showed.** A point that was being planned was at step 2,915 after 25 s.

**Cause.** Its thread submitted on the closed Connection, which opens again by design.

**Fix.** The sweep stops its local runs, and cancels its threads: they start no cluster, and send nothing more. They are
not joined, since Ctrl-C would then wait for a whole planning.

**Test.** `tests/cluster/test_following.py::test_an_interrupted_sweep_starts_nothing_afterwards`
