# A state with ancillas kept its sites under a larger model

State: fixed

**Found by** independent testing of the fixes after release 0.5.0, by a model.

**How it showed.** Two sites and two ancillas were evolved under three sites. The CI matrix and the Green's function were those of two, and the former had the norm 0.6. No release had this bug.

**Cause.** Inherited `sites` never grew.

**Fix.** In interleaved order a molecule takes ancillas for further orbitals. In blocked order it is still refused, since the down spins would have to move.

**Test.** `test_a_larger_model_takes_the_ancillas_for_further_sites` in `tests/api/test_meaning.py`.
