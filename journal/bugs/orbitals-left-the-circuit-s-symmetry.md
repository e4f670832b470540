# Optimised orbitals left a symmetry that the circuit kept

State: fixed

**Found by** a model, with PySCF mean fields built without `symmetry=True`. No release had it.

**How it showed.** Water (4,4) in 6-31G ended 8.9 mHa above PySCF's CASSCF with `uccsd`. With `adapt` it ended 28 mHa above, and was called converged, since it lay within 0.9 mHa of full CI in its own orbitals.

**Cause.** The ansatz and the pool left out what the first integrals forbid. The orbitals had no labels, so rounding let them fall out of C2v, where those gates were needed.

**Fix.** When orbitals relax, the circuit keeps only their labelled symmetry. Both runs now end within 0.03 mHa of PySCF.
The other way was to find labels for all orbitals from their integrals. That would store less, but would hold water 37 mHa above the minimum that PySCF reaches from the same object, and fails where degenerate orbitals are turned at random.

**Test.** `test_a_circuit_keeps_no_symmetry_that_the_orbitals_may_leave` in `tests/api/test_optimized_orbitals.py`.
