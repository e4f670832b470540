# `--ranks all` missed a machine that became usable while the run was being sized

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** Of two machines that were lifted 20 ms apart, the second stayed idle for good.

**Cause.** The sizing read the machines before its placement, and the room at launch was read after it.

**Fix.** That room now holds only the machines that the sizing could use.

**Test.** `tests/cluster/test_growth.py::test_a_machine_that_comes_while_a_run_is_sized_is_taken`
