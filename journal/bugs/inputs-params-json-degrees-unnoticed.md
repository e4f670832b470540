# Degrees beside JSON parameters went unnoticed

State: fixed

**Found by** independent testing of the inputs, by a model.

**How it showed.** With `"comments": "angles in degrees"`, 30 and 75 were radians.

**Cause.** Only seven keys were read for text, and a flag only if it was true.

**Fix.** All text is read, at any depth, but for a run's name. A `unit` must be radians or no unit of angles, and a `scale` must be 1.
At first that also refused a scheduler's `factor` and a time's `unit`. Such keys now count only at the top level, or in an object such as `metadata`.

**Test.** `tests/formats/test_nothing_skipped.py::test_an_entry_that_puts_params_in_doubt`
