# A CAS object's excited root gave the ground state

State: fixed

**Found by** independent testing of release 0.3.0, by a model.

**How it showed.** `solve` called it converged, after a warning.

**Cause.** Only the Hamiltonian was taken over.

**Fix.** `solve` and `exact_energy` refuse an object with other roots than the lowest.

**Test.** `tests/chemistry/test_refused_sources.py`
