# With optimised orbitals, H psi could leave the stored irrep

State: fixed

**Found by** a model, with N2 (10,12) from a mean field without `symmetry=True`. No release had it.

**How it showed.** The first step failed 21 times with "the state is damaged". A screened `uccsd` with `--storage irrep` crashed its rank.
From 2¹⁹ amplitudes on, the density matrices are estimates and do not check the energy, so a wrong one might have passed. None was seen.

**Cause.** The storage took every parity that the circuit keeps. The passes were planned for all integrals that the orbitals' irreps allow, and some of those broke such a parity.

**Fix.** With optimised orbitals, the storage takes only parities of their irreps.

**Test.** `test_a_parity_that_only_the_circuit_keeps_is_not_stored` in `tests/api/test_optimized_orbitals.py`.
