# A shard that was damaged while it was saved was committed and returned

State: fixed

**Found by** independent testing of the ranks and their exchange, by a model.

**How it showed.** An amplitude was set to 0.25 during a save. The files were committed, and every later attempt loaded them and failed. After the last save the amplitude was returned.

**Cause.** The digest was taken before the save, and the files were hashed as memory then was. A loaded state with the wrong digest counted as damaged memory, so it was loaded again.

**Fix.** The digest is compared again after the files are written, before the rank reports. A loaded state with the wrong digest counts as damaged files, so the circuit is applied again.

**Test.** `tests/rank/test_damage.py::test_after_the_circuit_the_least_change_is_detected`, `tests/cluster/test_damaged_memory.py::test_a_saved_state_that_fails_its_digest_is_computed_again`
