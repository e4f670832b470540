# A `simulate --run` that had been taken over took the run back

State: fixed

**Found by** independent testing of the changed handling of requests, by a model.

**How it showed.** It woke, finished the simulation, and the command that had replaced it failed.

**Cause.** Only a training checked its claim before it sent its request again.

**Fix.** Every repeated submission and simulation of a private cluster does.

**Test.** `tests/cluster/test_following.py::test_a_simulation_that_was_replaced_does_not_take_its_run_back`
