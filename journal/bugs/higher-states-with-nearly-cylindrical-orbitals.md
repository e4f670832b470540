# Nearly cylindrical orbitals gave a Δ state for Σ, and moved close levels

State: partly fixed

**Found by** a model, which compared [the last fix](exact-energy-with-nearly-cylindrical-orbitals.md) with dense matrices.

**How it showed.** For SH at 1.3 Å with 7 electrons in 5 orbitals, `exact --irrep A1 --states 2` sought the Δ state as the second, with only a warning.
And with one π orbital raised by 2e-6 hartree, the client missed the eigenvalue by 1e-8 for O2 at 3.5 Å, and by 7e-7 for a higher state of NH at 4.5 Å.

**Cause.** Only the lowest state's momentum was checked. And an asymmetry moves a level by its square over the gap to another momentum, which a stretched bond makes small.

**Fix.** A search refuses if the guess for any of its states has another momentum. The client follows its state to an eigenstate at any asymmetry above rounding.

**What remains.** Below 3e-6 a search keeps its penalty on Lz, and misses the eigenvalue of that O2 by 1.4e-8. A smaller limit would refuse more orbitals, and was not tried.
Guesses in a large space can be in the wrong order, and complex integrals have none, so the warning stays.

**Test.** `tests/chemistry/test_nearly_cylindrical.py`.
