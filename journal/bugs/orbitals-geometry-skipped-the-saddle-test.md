# The orbitals of a symmetric geometry skipped the saddle test

State: fixed

**Found by** a review of the known issues, by a model.

**How it showed.** `solve --optimize-orbitals` of water (4, 4) in 6-31G ended "converged" 37 mHa too high, and H2S 28 mHa.

**Cause.** Orbitals with labels counted as the user's choice of irreps. But qshard's own Hartree-Fock labels those of every symmetric geometry. The tests gave only mean fields.

**Fix.** Orbitals that qshard has found are tested, also with an irrep, an open shell or several states, and [at any size](../orbital-saddles.md). A run that began without the test keeps its orbitals.

**Independent attempt** (by a model). The test for large spaces made formaldehyde's states up to 10.5 mHa worse, and missed 19 mHa for water's. It now relaxes each trial's orbitals.
That lost 18 mHa for triplet formaldehyde, whose gain only the natural orbitals reach. A run now starts from those where they end lower.

**Test.** `tests/api/test_orbital_saddles.py`
