# Asking for a second state lowered the first by 28 mHa

State: no promise broken

**Found by** independent testing of chemistry, by a model.

**How it showed.** NO in 6-31G, with five electrons in four orbitals and the irrep `E1x`, has -129.2019 as one state and -129.2296 as the first of two.

**Cause.** The second state needs cylindrical orbitals. Those have another order than Hartree-Fock's, so the four around the Fermi level are two π pairs, where they were three π orbitals and a σ.

**Fix.** None. Each energy is exact in the orbitals that come with it, and averaging them always would change results that are right. The guide now says that `--states` can change the active space.

**Test.** `tests/oracle/test_targets.py` checks each result in its own orbitals.
