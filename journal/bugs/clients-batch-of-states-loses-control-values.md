# Beside a batch of states, a batch of matrices controlled on 0 was controlled on 1

State: fixed

**Found by** independent testing of the PennyLane device, by a model.

**How it showed.** A batched `ControlledQubitUnitary` with `control_values=[0]` gave wrong values, if a batched state preparation came after another gate.

**Cause.** Such a tape was split before it was decomposed, and PennyLane rebinds that gate without its control values.

**Fix.** All other gates are made native before the split, so that PennyLane rebinds only kinds that are tested for it.

The first version did so only for gates that say they have a batch. Independent testing of the fix, by a model, found that templates such as `BasicEntanglerLayers` and
`TrotterProduct` do not say so. Their batch was crossed with that of the states, in release 4f6ec22 too, and gave results of shape (B, B).
That version also refused a power of a batch of states, which is mended. Beside a batch of states, a user's gate must now take a batch itself, as on `default.qubit`,
and a batch of states inside a product is refused, as it is elsewhere.

**Test.** `tests/adapters/test_pennylane_batches.py::test_a_loss_over_a_batch`
