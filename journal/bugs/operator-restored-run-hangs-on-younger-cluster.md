# A run that was moved to a younger cluster could never be resumed

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After a run's folder was copied into another cluster's ledger, `resume` and `stop` hung for minutes, and then blamed another coordinator.

**Cause.** The run held a later term than the new cluster had reached, so every leader there was fenced out.

**Fix.** A leader that meets a later term first shows by a write to its lease that it still leads. It then raises the lease's term and ends, and the next leader's term is later than the run's. The fence is never skipped. This costs one change of leader.

**Test.** `tests/cluster/test_moved_runs.py::test_a_run_from_a_cluster_with_later_terms_goes_on`
