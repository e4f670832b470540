# The leader grew with each drain and each `resume`

State: fixed

**Found by** independent testing under limits of memory, by a model.

**How it showed.** By twice the integrals with each drain, and from 257 to 1,108 MiB over 16 resumes.

**Cause.** Ended jobs and rank groups lie in reference cycles, and the leader collected garbage only after 100,000 new objects, whatever bytes those held.

**Fix.** It also collects soon after each job's ranks have ended, in at most 5% of its time. Breaking the known cycles would not last, since every callback and every caught exception makes another.
A first version collected by the clock, in 0.5% of the time. On a crowded machine that was too rare: 20 drains took the leader from 94 to 228 MiB. They now take it from 70 to 72.

**It still crept,** from 68 to 83 MiB between turns 20 and 200 of drains, resumes and ADAPT rounds. We suspected the cache of placements, but those take a few KiB. A trace of all allocations showed no leak.
NumPy keeps freed blocks of each size under 1 KiB, and each round brings a new size. Those blocks lay between the copies of the integrals, since glibc puts large buffers on the heap once it has freed one.
So the heap's holes grew, and were never given back. Coordinators and agents now map each buffer of 1 MiB or more apart.

**Test.** `test_an_idle_leader_frees_its_ended_jobs` and `test_large_buffers_go_back_to_the_system_though_small_ones_stay` in `tests/cluster/test_bounded_memory.py`, and the slow `tests/cluster/test_flat_leader.py`.
