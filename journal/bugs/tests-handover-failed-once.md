# A test of handovers failed once under load

State: fixed

**Found by** CI on a crowded machine, whose trace was lost. A model later made the test fail beside six busy loops a core, each in a session of its own.

**How it showed.** In `tests/cluster/test_replacing.py::test_every_kind_of_run_is_handed_over`, a growing run had four epochs and its twin two. Its bits were right.

**Cause.** The test was wrong to presume that machines on one host are equally quick. The lease showed that the leader had measured one of them as 4.45 times slow.
So the ranks for the grown circuit started on the spare, as designed, and the spare's proof took two more launches.

**Wrong guesses.** A lapsed lease, and a launch on one rank. The test had passed 20 times with random stops, delayed syncs, or six clusters on one core.

**Fix.** The fixture `standing` arms `stragglers.ignored`, so its leaders still take samples but see no slowness in them. Tests marked `uneven` and the fault trials are exempt. No assertion changed.

**Test.** That one, and `tests/cluster/test_slow_machines.py::test_other_tests_machines_count_as_equally_quick`.
