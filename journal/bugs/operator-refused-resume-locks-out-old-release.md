# A refused `resume` changed a run, so that its own release could no longer open it

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A run of release 0.1.0 with retired passes was refused, but only after entries of format 3 had been written. No release could then go on with it bit for bit.

**Cause.** The plan was first looked at by the job server, after the epoch had begun.

**Fix.** The client refuses before it submits, and a leader drops such a run from the queue without a write. A finished run that is asked for no more steps is still opened, as that needs no kernel. The old test relied on the refused command having stored its `--steps`. It now gives them again, and also compares every file.

**Test.** `tests/compat/test_stored_runs.py::test_a_run_with_retired_passes_asks_for_a_new_plan_and_loses_nothing`, `tests/cluster/test_moved_runs.py::test_a_queued_run_with_retired_passes_is_left_to_its_release`
