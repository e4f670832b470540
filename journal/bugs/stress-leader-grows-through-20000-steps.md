# The leader grows a little through 20,000 steps and 200 failures

State: open

**Found by** the project's own slow test of endurance.

**How it showed.** The coordinator's own memory grew by 8.1 MiB, where the test allows 6. After large buffers were kept off its heap, it grew by 6.3 MiB.
Descriptors and threads stayed within their limits, and no other process grew by more than 1.1 MiB.

**Cause.** Not found. It is not known whether the growth comes with the steps or with the failures, nor whether it levels off.

**Fix.** None was tried.

**Test.** `test_memory_descriptors_and_disk_stay_flat_through_recoveries[20000]` in `tests/cluster/test_endurance.py`, an expected failure
