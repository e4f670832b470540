# A lattice with further sites got the run of the smaller one

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** Eight sites, of which two have no bond, got -2.001995 of the six for -2.493577, as converged. So did `sweep`.

**Cause.** The Pauli terms are equal, and nothing compared the qubits. Each command had a comparison of its own.

**Fix.** `solve`, `exact` and `sweep` share `api/sameness.py`, which compares them.

**Test.** `test_sites_without_a_bond_make_another_lattice` in `tests/api/test_sameness.py`
