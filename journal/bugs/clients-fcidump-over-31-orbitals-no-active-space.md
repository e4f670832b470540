# An FCIDUMP of over 31 orbitals could not be given an active space

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** `--active-space 4,4` on a file of 41 orbitals was refused, with the advice to choose an active space.

**Cause.** The reader applied the limit on qubits to the whole file, before the active space was taken.

**Fix.** With an active space, that limit applies to what is kept. The file may have 80 orbitals, since its integrals are held unpacked. Beyond that, and beyond 62 spinors, the error says to have a smaller file written.

**Test.** `tests/chemistry/test_large_fcidump.py`
