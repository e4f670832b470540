# An evolution whose time turns complex had the gradient of its real part

State: fixed

**Found by** independent testing, by a model.

**How it showed.** `qml.evolve(X + Z, 0.3 + 1j * x)` had the gradient 0 at x = 0, where `default.qubit` gives 1.755. So had `TrotterProduct`.

**Cause.** Only `qml.exp` was checked for staying unitary.

**Fix.** An evolution is checked too if a trained number has a complex type, or a fixed one an imaginary part. Real ones still pay for no check.

**Test.** `tests/adapters/test_pennylane_unitarity.py::test_an_evolution_whose_exponent_turns_complex_is_refused`
