# A power or exponential of a matrix plus `qml.I()` had a wrong value

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** `expval((Projector - 0.3 * qml.I()) ** 2)` gave 0.1497 for 0.1370. Samples of overlapping sums and `qml.evolve` were wrong or refused in the same way.

**Cause.** PennyLane's matrix of a sum adds a term on no wires to every entry, and not to the diagonal. `default.qubit` avoids that matrix in some of these cases, and is wrong in the others.

**Fix.** Before any matrix is taken, such terms get one of their sum's wires (`constants.py`). So qshard differs from `default.qubit` where that is wrong.

**Test.** `tests/adapters/test_pennylane_constants.py`
