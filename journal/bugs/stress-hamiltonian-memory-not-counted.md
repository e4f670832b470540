# The plan of a wide molecule was not counted

State: fixed

**Found by** independent testing under limits of memory, by a model.

**How it showed.** A search that was forecast at 410 MiB took 789. In a cgroup its job server was killed 22 times, with no word of memory.

**Cause.** A machine got a fixed allowance for plans and tables.

**Fix.** A machine needs 20 bytes more for each byte of the plan beyond 2 MiB. That case took 15 for each byte of its 25 MB. A kill is said to be for memory if the cgroup has counted one.
The memory of the client, which makes the plan, is still in no forecast.

**Test.** `tests/cluster/test_peak_memory.py::test_the_plan_of_a_wide_molecule_stays_within_what_is_reserved`, and `tests/cluster/test_bounded_memory.py::test_a_kill_for_memory_is_named`
