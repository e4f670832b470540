# With nearly cylindrical orbitals, an exact energy is no eigenvalue

State: partly fixed

**Found by** a model, which compared the states of seven radicals with dense matrices.

**How it showed.** A linear irrep is enforced if a rotation about the axis changes the integrals by less than 1e-3. Then H keeps Lz only nearly.
After [the last fix](full-ci-of-the-client-with-a-deep-core.md), the client's full CI was up to 3e-8 too high for PO and SiH in CASSCF's orbitals.
Before and after it, the Δ state of SH at 1.3 Å, in STO-3G with 7 electrons in 5 orbitals, was 7.8e-7 too high in the client and 7.4e-7 in `exact`. The Σ state of SiH was 6e-8 too low.

**Cause.** The client projects on Lz, and `exact` adds a penalty for it. Both move a state that has a trace of another momentum.

**Fix.** The client takes the energy before the last projection. That is right whenever the state is the lowest of its Abelian irrep, and has less than 1e-3 of another momentum.

**What remains.** The client's other states, and all of `exact`, keep an error of the second order in the asymmetry. Removing it needs a last search without the penalty, for a state inside the spectrum.
A smaller limit than 1e-3 was not tried: it would change the orbitals and penalties of existing runs.

**Test.** `test_the_lowest_energy_is_an_eigenvalue_where_the_orbitals_are_nearly_cylindrical` in `tests/chemistry/test_wanted_state.py`.
