# Beside a batch of states, a batch of matrices controlled on 0 was controlled on 1

State: fixed

**Found by** independent testing of the PennyLane device, by a model.

**How it showed.** A batched `ControlledQubitUnitary` with `control_values=[0]` gave wrong values, if a batched state preparation came after another gate.

**Cause.** Such a tape was split before it was decomposed, and PennyLane rebinds that gate without its control values.

**Fix.** Batched gates are made native before the split, so that PennyLane rebinds only kinds that are tested for it.

**Test.** `tests/adapters/test_pennylane_batches.py::test_a_loss_over_a_batch`
