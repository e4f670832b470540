# With nearly cylindrical orbitals, an exact energy was no eigenvalue

State: fixed

**Found by** a model, which compared the states of seven radicals with dense matrices.

**How it showed.** A linear irrep was enforced if a rotation about the axis changes the integrals by less than 1e-3. Then H keeps Lz only nearly.
The Δ state of SH at 1.3 Å, in STO-3G with 7 electrons in 5 orbitals, was 7.8e-7 too high in the client and 7.4e-7 in `exact`. The Σ state of SiH was 6e-8 too low.

**Cause.** The client projects on Lz, and `exact` adds a penalty for it. Both move a state that has a trace of another momentum, by a few times the square of the asymmetry.

**What did not suffice.** Taking the client's energy before its last projection is right only for the lowest state of an Abelian irrep.
A smaller limit for everything was rejected on paper: a training would refuse orbitals that CASSCF has left slightly uneven, and which serve it well.

**Fix.** The client follows the projected state to the eigenstate that is most like it. Ranks have no search inside the spectrum, so `exact` enforces Lz only below [a far smaller limit](higher-states-with-nearly-cylindrical-orbitals.md).
Above that it treats the orbitals like any radical's: it seeks the lowest state of the Abelian irrep if that is the wanted one, and otherwise refuses.
A geometry gets averaged orbitals in that last case, also for `solve`, so that both commands have the same orbitals. `solve` takes its yardstick from the client here.
Each target of the seven radicals that is not refused is now within 6e-14 of an eigenvalue.

**Test.** `tests/chemistry/test_nearly_cylindrical.py`.
