# The coordination benchmarks committed no step

State: fixed

**Found by** running `benchmarks.coordination.jobs` after a change to the protocol, by a model.

**How it showed.** Every attempt failed with "rank 0 computed from other parameters than the leader holds".

**Cause.** The leader had begun to check the hashes of each rank's parameters and optimizer state. The benchmarks' stand-in machines reported neither, and no test used them.

**Fix.** They report both. The manual's figures are of the commit that they name, and were not measured again.

**Test.** `tests/cluster/test_stand_ins.py`
