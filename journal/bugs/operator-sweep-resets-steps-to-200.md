# A sweep of a circuit cut its stored runs to 200 steps

State: fixed

**Found by** independent testing of the operator's commands, by a model.

**How it showed.** Given again without `--steps`, a sweep of 300 steps was done at 200.

**Cause.** The default was applied to runs that exist.

**Fix.** They keep their length.

**Test.** `tests/cli/test_sweep.py::test_a_sweep_without_steps_keeps_the_stored_length`
