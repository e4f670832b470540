# A new leader dropped a repair, and called the run done

State: fixed

**Found by** independent testing of the operator's tools, and of the core under faults, by a model.

**How it showed.** The leader was killed while `resume` or `verify --repair` saved a lost state again. `resume` exited 0 with the file still missing.

**Cause.** To spare reading terabytes at each change of leader, an inherited job took its files for checked and sound.

**Fix.** They are read again if the job has no steps left, or if damage was recorded at the current step.

**Test.** `tests/cluster/test_lost_files.py::test_a_new_leader_completes_a_repair`
