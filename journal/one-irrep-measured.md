# One irrep, measured

The current figures are in the manual's pages on performance and scaling. This entry keeps the comparison with the prototype, which commits nothing.
Both ran in turn on 8 Zen 5 cores, at `145f1e4`. Their energies agree to 5e-13.

| Cr2, qubits | qshard, s | Forward, H psi, adjoint | Prototype, s | Forward, H psi, adjoint |
| --- | --- | --- | --- | --- |
| 34 | 3.36, 3.46, 3.58 | 0.77, 1.23, 1.37 | 4.52, 4.69, 4.21 | 0.92, 1.80, 1.74 |
| 38 | 43.5 | 7.7, 20.1, 15.2 | 56.4 | 13.2, 19.3, 23.8 |
| 38, other angles and integrals | 43.4 | 8.2, 19.2, 15.6 | 61.4 | 14.3, 21.0, 26.0 |

At 38 qubits the gain is all in the gates. H psi is level with the prototype here, though it was 1.4 times quicker on made-up amplitudes
and busier cores ([irrep-hamiltonian.md](irrep-hamiltonian.md)). The first correct version took 97 s, with 50 in H psi.

## 44 qubits

The first plan for 128 ranks sent 30 vectors a step, 21 of them for a pair pass. Blocks made that 15.7, and global columns 11.9 ([irrep-format.md](irrep-format.md)).
The step was forecast at 538 s, and took 535 with no retry.

A product of the two spins would have checked only an eighth of the irrep, since each spin then has one label. `benchmarks/few_products.py` gives each spin
every label, and adds a few opposite-spin doubles. Its state fills the irrep, and its answer needs only vectors of one spin.
The energy agreed to the last bit, and the worst of 1,199 derivatives to 3.5e-14.
