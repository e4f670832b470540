# A state that was made from another forgot its orbitals

State: fixed

**Found by** an independent attempt (by a model), which read evolved states of molecules with every reader, and compared them with their starts.

**How it showed.** After `evolve` or `start=` under anything but a `Molecule`, and so also by default:

- The density matrices of an unrestricted molecule were summed over spins that have different orbitals, with no warning.
- States of two geometries got the overlap of their bare amplitudes, 0.96 in one case, where their starts are refused.
- The overlap with its own start was refused after a `step`, and always for optimised orbitals. Such a start took no Hamiltonian but its own, not even with a field added.
- The dipole and `absorption` were missing.

**Cause.** What a state's qubits mean was read from its run's Hamiltonian and notes. A derived run has another Hamiltonian, or none, and copied only the electrons and the spin order.

**Fix.** `acting_on` is the one way in which a problem meets the state that it starts from. It passes on the kind of orbitals, their coefficients, and the checksum and Hamiltonian by which two runs' orbitals are compared.
An operator has no checksum, so it suits optimised orbitals if it has their repulsion, or none.

**Test.** `tests/api/test_inherited_orbitals.py`
