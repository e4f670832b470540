# With shots, a scaled sum with `qml.I()` failed

State: fixed

**Found by** independent testing of the fixes to the adapters, by a model.

**How it showed.** `(I() - Z(0)) / 2` ended in a `NotImplementedError`. No release had this: it came with splitting sums by position.

**Cause.** Each term went through `qml.expval`, which refuses an identity on no wire.

**Fix.** The terms become measurements directly.

**Test.** `tests/adapters/test_pennylane_measurements.py::test_sampled_sums_with_an_identity_on_no_wire`
