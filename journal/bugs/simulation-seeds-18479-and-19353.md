# Two seeds of the leader's simulation still break a promise

State: open

**Found by** the leader's simulation, in about 5,000 seeds above 16,000.

**How it showed.** In seed 18479 a machine is set aside after two faults of its own: a third failure, a link that was reset when its peer's agent was killed, counts against it too. In seed 19353 a new leader inherits a run that the last leader has just finished, takes its files for missing, and starts ranks for it although nobody asked.

**Cause.** Not established beyond those logs. Neither loses a step or gives a wrong value.

**Fix.** None was tried yet.

**Test.** `tests/simulation/test_seeds.py::test_seeds_that_still_break_a_promise`, expected failures.
