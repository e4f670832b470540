# After a crash, a later run took all of another run's spares

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** A run with `--ranks all` had one rank beside a run with `--spares 2`. When that rank was killed it
went on with three.

**Cause.** Spares were owed only by a run that held nothing, and a run keeps its room through a failure.

**Fix.** A run may take other runs' spares only up to the most ranks that it has held, so they replace lost ranks and
add none. That holds for every new launch and for growing.

**Test.** `tests/cluster/test_sharing.py::test_a_run_that_starts_its_ranks_again_leaves_another_runs_spares`
