# `train` did not store the spin order of a qubit operator

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** After `train --spin-order blocked` with a file of Pauli terms, `analyze RUN` read the qubits as interleaved. A singlet of H4 had S^2 = 0.945, and its density matrices, `ci_matrix` and `overlap` were as wrong. The energy was right.

**Cause.** Only a molecule got notes, and the number of electrons stood for "the order is known".

**Fix.** A given order goes into the notes with any operator. `analyze`, `ci_matrix`, `overlap` and a later `train` use it, and refuse another. The notes are part of a problem's hash, so a run that began without them goes on without them, and a warning says to give the order to `analyze`. Such a run's order cannot be recovered. Extending a run of a qubit operator now reads its stored problem once.

**Test.** `tests/api/test_spin_order.py`
