# A run without `--ranks` stayed on one rank after its machines had returned

State: fixed

**Found by** a model, on four real nodes.

**How it showed.** The forecast had chosen four ranks. The leader's node and one more were killed, and started again.
The run went on with one rank for good, and called the others spares.

**Cause.** The new leader asked the forecast about the two machines that were left. One rank was quicker than two, and a
job that leaves half of its offer unused does not look at further machines. New speeds in the lease did the same.

**Fix.** A started job that has fewer slots than before is not sized by the forecast. It takes what is left and is
reported as short of ranks, as it was under one leader. The forecast chooses again when all have returned.

**Test.** `tests/cluster/test_sizing.py::test_a_new_leader_does_not_settle_a_run_on_the_machines_that_are_left`
