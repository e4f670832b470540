# Compilers ignored a node's cores and memory

State: fixed

**Found by** independent testing under limits of memory, by a model.

**How it showed.** With an empty cache, a first `solve` in a cgroup of 700 MiB was killed without a message.

**Cause.** One compiler was started for each core of the affinity mask.

**Fix.** Their number heeds `--cores`, the CPU quota, `--memory-gib` and the free memory, at 512 MiB each. The largest of twelve took 373 MiB. A node with few cores compiles for longer.

**Test.** `tests/cluster/test_bounded_memory.py::test_compilers_keep_to_the_limits_of_their_node`
