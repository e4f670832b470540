# Trying to break the fixes of meaning, chemistry and the adapters

A model that had not written them read the changes, and ran small programs with them and with release 0.5.0.

**Found, and fixed:** [sites that did not grow](bugs/larger-model-keeps-old-sites.md), [a circuit's former order](bugs/reused-circuit-overrules-its-hamiltonian.md), [hidden hopping](bugs/start-hides-blocked-hopping.md),
[Cirq's named qubits](bugs/cirq-named-qubit-of-a-state.md), [a start of another Sz](bugs/adapters-rough-solution-for-another-sz.md), [many jobs](bugs/adapters-many-jobs-exhaust-files.md) and [a barely bent geometry](bugs/barely-bent-geometry-crashes.md).

**Found sound**

| What | Against |
| --- | --- |
| Density matrices and variances of 18 stored states, from imaginary time, steps and `start=`, in both orders, under terms that break the counts | Dense matrices, to 1e-15 |
| `FciSolver`'s density matrices for complex integrals, also after a rotation | PySCF in real orbitals |
| `exact` with a CAS object's weights: specific, falling, rising, zero and equal | PySCF's CASSCF |
| 24 spellings of a basis's entries, and the shells of 10 geometries with two decimals | Each is used or refused |
| Interrupted Green's functions, unfinished searches, and `open_run` without a point | Infinite errors, or refusals |
| 55 calls of 0.5.0, repeated on its runs | The same values. Only `structure_factor` of a molecule's bare terms now needs `spin_order` |

**Left as it is**

- A circuit that was exported from unrestricted orbitals, spinors or a lattice of spins stays so beside other bare terms. It then has no S², or no sector, until `restricted` or `spin_order` is stated.
- `status` and `to_casscf` call orbitals at a saddle converged. Only the call's result has the `doubt`.
- For complex integrals, `approx_kernel` from a real state was 0.024 too high. It is only meant to be rough.
