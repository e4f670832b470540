# `stop` of a ledger's folder did nothing if the run waited for machines

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** It ended with exit code 0, and the run went on at the cluster's next start.

**Cause.** A new leader takes up runs in the state `refused`, but `stop` had its own list of states.

**Fix.** Both use `may_be_queued`.

**Test.** `tests/cluster/test_moved_runs.py::test_a_run_that_waits_for_machines_is_stopped_through_its_folder`
