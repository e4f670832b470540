# Gradients by a prepared state's amplitudes lacked their part along the norm

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** For `var`, `purity` and entropies, they differed from `default.qubit`'s by up to 2.6.

**Cause.** Gates prepare the state normalised, and only means and probabilities were scaled back.

**Fix.** Each kind of result is scaled by its own law. A variance also measures its mean for that.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_derivatives_along_the_norm_of_a_prepared_state`
