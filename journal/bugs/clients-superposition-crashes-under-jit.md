# `Superposition` and a sparse `StatePrep` failed under `jax.jit`

State: fixed

**Found by** independent testing of the PennyLane device, by a model.

**How it showed.** "'tuple' object has no attribute 'tolist'".

**Cause.** Under `jit`, PennyLane builds each operation again from its hyperparameters. Ours for a fixed state took its indices as an array, and kept them as a tuple.

**Fix.** It takes either.

**Test.** `tests/adapters/test_prepared_states.py::test_a_start_of_few_amplitudes_works_under_jit`
