# A transform of a PennyLane device was left out, or missed most gates

State: fixed

**Found by** a lead from independent testing of the connectors, by a model. The device's half showed while `convert` was fixed.

**How it showed.** `convert` left out the gates of `qml.noise.insert(device, ...)`. With the same transform, `qshard.qubit` gave -0.368 for -0.536 on a circuit
of 120 gates, and the right value on a short one.

**Cause.** PennyLane appends such a transform to the device's preprocessing. `convert` stopped before that. The device packs 64 gates or more into one
operation, and hides a sum's terms, before the transform sees them.

**Fix.** `convert` runs a transformed device's preprocessing, and a transformed device packs nothing. A first attempt took PennyLane's level "device", which on
qshard's device also adds the adjoint method's stages, and was then refused.

**Test.** `tests/adapters/test_transformed_devices.py`, and `test_a_transform_of_the_device_counts` in `test_converted_qnodes.py`

The fix then failed on a device with `qml.compile` or `merge_rotations`, which PennyLane itself cannot trace. Independent testing found that. Transforms that keep every
value are left out again.
