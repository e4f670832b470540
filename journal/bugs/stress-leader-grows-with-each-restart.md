# The leader grew with each drain and each `resume`

State: fixed

**Found by** independent testing under limits of memory, by a model.

**How it showed.** By twice the integrals with each drain, and from 257 to 1,108 MiB over 16 resumes.

**Cause.** Ended jobs and rank groups lie in reference cycles, and the leader collected garbage only after 100,000 new objects, whatever bytes those held.

**Fix.** It also collects by the clock: every second, or so rarely that this takes 0.5% of a core. Breaking the known cycles would not last, since every callback and every caught exception makes another.

**Test.** `tests/cluster/test_bounded_memory.py::test_an_idle_leader_frees_its_ended_jobs`
