# Damage to a placement was taken for another release

State: fixed

**Found by** a slow test that strikes every number in two ranks.

**How it showed.** A remap's share was damaged before the first request. The job ended with "the machines cut remaps differently. Install the same release on all", where it should have started again. No value was wrong.

**Cause.** Ranks compare a hash of their schedules before they next check the placement's checksum. A mismatch counts as bad input, which is never retried.

**Fix.** A rank checks that checksum once it has made the hash.

**Test.** `tests/rank/test_resting_values.py::test_a_damaged_placement_is_not_taken_for_another_release`
