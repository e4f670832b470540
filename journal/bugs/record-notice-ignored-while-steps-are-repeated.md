# A run ignores a notice while it repeats unsaved steps

State: open

**Found by** independent testing of a record of requests under faults, by a model.

**How it showed.** An evolution stayed on a drained machine for 30 s, with a notice of 3 s.

**Cause.** `DurableJob` looks for a reason to leave only after a real step, and `RankGroup` only when one request outlasts a heartbeat. Short repeated steps meet neither check.

**Fix.** None was tried yet. Interludes must heed a notice too, without starving a run that keeps being moved.

**Test.** `tests/open/test_spot.py::test_a_run_leaves_a_drained_machine_while_it_repeats_short_steps` is expected to fail. On the virtual clock, a training is given such a repetition.
