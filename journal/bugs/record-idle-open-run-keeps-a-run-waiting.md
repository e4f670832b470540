# Idle ranks of `open_run` keep another run waiting

State: open

**Found by** independent testing of a record of requests under faults, by a model.

**How it showed.** While a program paused between two points on a full cluster, a short training waited for 61 s.

**Cause.** The idle ranks end early only if the allocation tells their claim to yield. It still counts as a working run's, which no later run of equal priority displaces.

**Fix.** None was tried yet. The claim should rest while the job awaits a point, as that of a request's kept ranks does.

**Test.** `tests/open/test_life.py::test_a_program_s_idle_ranks_give_way_to_a_training` is expected to fail. It runs on the virtual clock.
