# Compilers ignored a node's cores and memory

State: fixed

**Found by** independent testing under limits of memory, by a model.

**How it showed.** With an empty cache, a first `solve` in a cgroup of 700 MiB was killed without a message.

**Cause.** One compiler was started for each core of the affinity mask.

**Fix.** Their number heeds `--cores`, the CPU quota, `--memory-gib` and the free memory, at 512 MiB each. The largest of twelve took 373 MiB. A node with few cores compiles for longer.

That first fix was not enough. Numba frees nothing, so a lone compiler, which gets every kernel, had grown to 1.3 GiB before it was done.
A compiler now starts afresh once it has 160 MiB of its own. The largest that we then saw had 295 MiB.

**Test.** `tests/cluster/test_bounded_memory.py::test_compilers_keep_to_the_limits_of_their_node`, and the slow `tests/cluster/test_planned_memory.py`
