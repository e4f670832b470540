# A healthy handover over TCP was reported as damaged memory

State: fixed

**Found by** the project's own tests of unequal machines. No release had the bug.

**How it showed.** "The values that were taken over are damaged in memory", and the step began again.

**Cause.** The successor's windows shared their lists with the position, which had just been given a seal, and went on filling them.

**Fix.** They take copies.

**Test.** `tests/rank/test_take_over.py::test_a_successor_s_windows_change_nothing_in_the_checksummed_checkpoint`
