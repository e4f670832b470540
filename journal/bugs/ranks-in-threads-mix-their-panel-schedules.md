# Ranks that share a sweep mix their schedules of panels

State: fixed

**Found by** CI on a crowded machine, once.

**How it showed.** 595 of 735 amplitudes of H psi were wrong, by up to 0.29, in a test whose ranks are threads that share one bound sweep. No checksum noticed.

**Cause.** `PanelDealer.schedule` kept the calling rank's matrices on the dealer. A second rank could replace them, and the first then listed its pieces at the second's offsets. We found this by reading. Repeating the test under load never showed it again.

**Fix.** The matrices are local to the call.

**Test.** `tests/sweeps/rotated/test_shared_dealer.py::test_a_schedule_is_the_same_if_another_rank_makes_its_own_meanwhile`
