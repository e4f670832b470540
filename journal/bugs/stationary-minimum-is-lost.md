# A run that grows or relaxes its orbitals gives up a start that was the minimum

State: open

**Found by** independent testing of chemistry, by a model.

**How it showed.** ADAPT-VQE of one electron, whose reference is exact, ended 3 mHa above its first step.

**Cause.** The run leaves its stationary start. `_has_left_start` in `procedures/training.py` keeps that start as the result only if circuit and orbitals are fixed.

**Fix.** None was tried yet. The kept start must follow the circuit's growth, and keep its own orbitals.

**Test.** `tests/open/test_chemistry.py::test_a_growing_run_keeps_a_start_that_was_the_minimum` is expected to fail.
