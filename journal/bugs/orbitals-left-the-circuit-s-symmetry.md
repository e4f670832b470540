# Optimised orbitals left a symmetry that the circuit kept

State: fixed

**Found by** a model, with PySCF mean fields built without `symmetry=True`. No release had it.

**How it showed.** Water (4,4) in 6-31G ended 7.9 mHa above full CI in its own orbitals with `uccsd`, and 0.9 mHa above with `adapt`, which was called converged. Each result hung on rounding.

**Cause.** The ansatz and the pool left out what the first integrals forbid. The orbitals had no labels, so rounding let them fall out of C2v, where those gates were needed.

**Fix.** Orbitals without labels get those that the integrals over all of them show, and the circuit keeps just that symmetry. A plain mean field now ends where its geometry does.

| From a plain mean field, mHa above PySCF's CASSCF with `symmetry=True` | Water (4,4) | N2 (10,12) |
| --- | --- | --- |
| Before | -8.8, and -28 with `uccsd` | [Failed](relaxing-terms-left-the-stored-irrep.md) |
| No symmetry for either, as in PySCF | -37, as PySCF finds by rounding | 7.5: two π orbitals left the active space |
| **Labels from the integrals** | Under 0.01 | 0.22 |

The second row was the first fix. It looked right on water, but the nearly empty orbitals of ADAPT-VQE's first rounds can go anywhere.

**Test.** `test_a_circuit_and_its_orbitals_keep_the_same_symmetry` in `tests/api/test_optimized_orbitals.py`.
