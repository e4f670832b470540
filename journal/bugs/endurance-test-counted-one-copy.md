# The test of 20,000 steps failed on its limit for the disk

State: fixed

**Found by** running the tests that are marked `slow`.

**How it showed.** The run took 6.04 MB, and the limit was 5.2 MB. Memory and descriptors stayed flat.

**Cause.** The test was wrong. Its 250 bytes a step date from when the history had one copy, of 146 bytes a step. Since format 3 it has two, as promise 6 demands, and the test had not been run since.

**Fix.** The limit applies to everything but the second copies of the pages of steps, each of which must equal its page. Two independent checks found that looser, since it allowed 500 bytes a step in all. It is now 160 a copy, a tenth above what a copy takes. The total is still above the old 250, which two copies cannot meet.

**Test.** `tests/cluster/test_endurance.py::test_memory_descriptors_and_disk_stay_flat_through_recoveries`
