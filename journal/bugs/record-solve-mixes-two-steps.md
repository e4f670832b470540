# `solve` returned the energy of one step beside the parameters of another

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** Another client extended the finished run, and the two were 3.6 mHa apart.

**Cause.** The status and the analysis each read the run again after its end.

**Fix.** `Watch` ends with the run's last entry. The status, the circuit and the analysed parameters all come from that
snapshot. A report uses one snapshot too.

**Test.** `tests/cluster/test_following.py::test_a_solution_is_of_one_step_although_the_run_is_extended`
