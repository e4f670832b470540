# A sound position was called damaged after a quick test of a new machine

State: fixed

**Found by** an independent record of clients under faults, by a model.

**How it showed.** The step failed with "the state is damaged", and began again. No value was wrong.

**Cause.** Ranks record a request only if the one before it was long enough to be worth a handover. Here that was the quick proof, so the restored request was not replayed, and ran on vectors full of NaN.
Without a position, the first step after such a proof could be neither saved nor handed over.

**Fix.** A request's length is foretold only from one of its own kind. A restored one is always recorded, and so is each stage of a simulation.

**Test.** `tests/cluster/test_checkpoints.py::test_a_step_is_recorded_and_restored_after_a_quick_test_of_its_machines`
