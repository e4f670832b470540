# A batch of coefficients in `qml.evolve`, and trained fractional powers, crashed

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** Both ended in an error of NumPy or JAX that named no cause.

**Cause.** PennyLane cannot say whether an exponential of a batch has a decomposition, and takes a fractional power of a matrix with SciPy, which knows no traced numbers.

**Fix.** Such an exponential is taken as a matrix. Such a power is refused with the cause, as `default.qubit` has no derivative for it either.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_a_batch_of_coefficients_in_an_evolution`, `::test_a_trained_power_that_is_only_a_matrix`
