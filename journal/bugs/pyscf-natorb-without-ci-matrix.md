# A state without a CI matrix did not follow into natural orbitals

State: fixed

**Found by** independent testing of the connectors, by a model.

**How it showed.** With `natorb=True` and too little memory for the matrix, the B1 state of water had a force of -0.253 for -0.321. Several roots ended in a `TypeError`.

**Cause.** PySCF asks a solver to rotate a state only if that is an array. Otherwise it solves again, from integrals that are stale if a full active orbital was mixed with the core.

**Fix.** PySCF has a second method, which it calls for any state if the solver seems to lack the first. Once `FciSolver` has returned a state without a matrix, its first tests as false, but can still be called. Hiding it always, as we first did, would hide it from `state_average_mix` too. Letting the state pass for an array would have sent PySCF's orbital steps down paths that need the matrix.

**Test.** `tests/adapters/test_pyscf_natural_orbitals.py`
