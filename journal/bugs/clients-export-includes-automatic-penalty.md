# `export` wrote the Hamiltonian with the penalties of training

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** `solve --ansatz adapt` of stretched H4 adds a spin penalty by itself. With the exported Hamiltonian an open-shell determinant was 47 mHa too high, and nothing said why.

**Cause.** A run stores the operator that it minimises. `analyze` takes the penalties off again, and `export` did not.

**Fix.** `export` takes them off too, also those that the user chose, and says that the run's energies include them. The subtraction leaves rounding in the last digit of the terms that had a penalty.

**Test.** `tests/cli/test_export.py`
