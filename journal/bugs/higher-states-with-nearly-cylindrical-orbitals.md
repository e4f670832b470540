# Nearly cylindrical orbitals gave a Δ state for Σ, and moved close levels

State: fixed

**Found by** a model, which compared [the last fix](exact-energy-with-nearly-cylindrical-orbitals.md) with dense matrices.

**How it showed.** For SH at 1.3 Å with 7 electrons in 5 orbitals, `exact --irrep A1 --states 2` sought the Δ state as the second, with only a warning.
And with one π orbital raised by 2e-6 hartree, the client missed the eigenvalue by 1e-8 for O2 at 3.5 Å, and by 7e-7 for a higher state of NH at 4.5 Å.

**Cause.** Only the lowest state's momentum was checked. And an asymmetry moves a level by its square over the gap to another momentum, which a stretched bond makes small.

**Fix.** A search refuses if the guess for any of its states has another momentum. The client follows its state to an eigenstate at any asymmetry above rounding.

A search at first kept its penalty on Lz up to 3e-6, and missed the eigenvalue of that O2 by 1.4e-8. We had feared that a smaller limit would refuse ordinary orbitals.
But of 120 active spaces from Hartree-Fock, AVAS and CASSCF, 119 were below 1e-14 and one at 0.07. So the limit is 1e-11 for both solvers.

**Limit.** Guesses in a large space can be in the wrong order, so Lz is now [measured on the states](chemist-states-give-delta-as-sigma.md) too.

**Test.** `tests/chemistry/test_nearly_cylindrical.py`.
