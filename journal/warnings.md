# Warnings

A warning must never stand beside a wrong value. Where an input has two readings, it is refused. This page lists the warnings that are left, with the reason why each
value is right. Paths are under `src/qshard`.

## Inputs

| Where | Warning | Why the value is right |
| --- | --- | --- |
| `compiler/circuit_fit.py` | The circuit seems to have the other spin order | The user stated the order |
| `compiler/circuit_fit.py` | It has more qubits than the molecule, or other electrons | It is the given circuit's mean. Ancillas and ions are legal |
| `api/analysis.py`, `api/ci_matrix.py` | Weight lies outside the sector | The figures are measured on the given state, and the weight is reported |
| `api/training.py` | An old run stored no spin order | Its operator is on qubits, so training needs none. A later `analyze` takes the default unless one is stated |
| `formats/qasm/statements.py` | Unknown pragmas are skipped | OpenQASM lets a reader ignore them. Those known to change a state are applied or refused |
| `formats/pauli_formulas.py`, `formats/qiskit_operators.py` | Printed coefficients look rounded | They are read exactly as printed |
| `formats/parameter_tables.py` | A first `0` is a header | As a value it would be one too many, so only this reading fits |
| `formats/fcidump_header.py` | `ISYM` does not fit the integrals | A circuit's energy does not depend on it, and a search for a state is refused |
| `formats/fcidump.py`, `chemistry/molecule.py` | Equal integrals differ by up to 1e-5 | The input defines the Hamiltonian no better than that. The result is exact for one within that rounding |
| `adapters/synthesis.py` | A matrix or state is off by up to 1e-5 | Likewise: the result is exact for the nearest unitary or normalised one |
| `chemistry/hartree_fock.py`, `chemistry/stability.py`, `chemistry/pyscf_molecules.py` | A mean field or CASSCF is unconverged, unstable or perhaps not the lowest | The Hamiltonian is exact in those orbitals, which are returned |
| `chemistry/pyscf_molecules.py`, `chemistry/pyscf_integrals.py` | A basis lacks core functions, or a CAS object lacks its mean field's solvent | It is the object's own Hamiltonian, as in PySCF |
| `chemistry/pyscf_copies.py`, `chemistry/pyscf_integrals.py` | The mean field approximates exchange, or has a coarse mesh | Its orbitals get exact integrals, so only its own energy differs |

## Results

| Where | Warning | Why the value is right |
| --- | --- | --- |
| `api/solution.py`, `api/relaxed_solution.py`, `api/runs.py`, `adapters/pyscf.py` | Not converged, stalled, or of mixed spin | The figures are measured on the returned state, and the result says so too |
| `api/solution.py`, `api/relaxed_solution.py`, `api/exact_yardstick.py`, `api/yardsticks.py`, `chemistry/yardsticks.py` | A variance, gradient or yardstick is left out, or planned anew | No value is given, or it is computed afresh |
| `api/exact.py` | A state mixes spins of one energy | The energy is an eigenvalue, and no spin is claimed |
| `api/exact.py` | A residual stays above the tolerance | That residual is returned, and bounds the energy's error |
| `chemistry/states/rivals.py` | A state of another spin or symmetry may lie lower | The state that was asked for is returned |
| `chemistry/relaxing.py` | Integrals break the point group | They are all kept |
| `api/sameness.py` | A run goes on with its stored integrals | They are the same molecule's, and the stored orbitals are returned |
| `api/warm_start.py`, `api/search_runs.py` | A warm start is poor, or is not used | It changes only where a search begins |

## Operation

The warnings of `forecast/` are about time and memory. Those of `api/monitoring.py` and `cluster/` report faults, waits and leftover files, and stand beside no computed value.
One of them, in `cluster/client/offline.py`, says that a stopped cluster's record may not be the latest. The steps that it shows were committed.
