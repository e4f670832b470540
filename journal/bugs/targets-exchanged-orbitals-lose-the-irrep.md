# Orbitals that changed places lost the irrep that was asked for

State: fixed

**Found by** a review of [the exchange of orbitals at a saddle](targets-K131-unasked-point-group-kept.md), by a model. No release had it.

**How it showed.** Two `A1` states of BH, from a plain `scf.hf.RHF` of a symmetric `Mole`, converged with a Π state as the second, 469 mHa too low.

**Cause.** We took orbitals without labels for a sign that no symmetry was asked for. Here only the active ones had labels, and those were all 0.

**Fix.** A target with an irrep, and so any with an Lz, keeps its orbitals in their places. Orbitals that do change places lose their labels.
The review also doubted the spin and the count, but the classical CASSCF has both. Of 105 cases with singlets to quartets and one or two states, 23 exchanged orbitals, and each converged with its spin and no higher than without.

**Test.** `tests/api/test_optimized_orbitals.py::test_orbitals_without_labels_keep_an_irrep_that_is_asked_for`
