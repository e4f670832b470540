# On a crowded machine, a test's throttle hardly slowed its rank

State: fixed

**Found by** a model, beside busy loops and other tests.

**How it showed.** `tests/cluster/test_slow_machines.py::test_two_jobs_both_leave_a_slow_machine` did not end. After ten minutes, its second job still saw no reason to move.

**Cause.** Stops of 10 ms only replaced the rank's waits for a core. Beside seven busy loops a core, a loop got 1.88 processor-seconds in 15 s when left alone, and 1.63 with those stops.

**Fix.** A stop lasts 150 ms, for the same share of the time. The loop then got 0.42. No assertion changed.

**Test.** That one, and `test_a_slow_machine_is_named_and_a_spare_takes_its_place`.
