# Density matrices in unrestricted orbitals were summed over two different bases

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** For the H3 radical from UHF, `analyze --density-matrices` printed the occupations 1.835, 1 and 0.165, where full CI has 1.774, 1 and 0.226. The matrices were in no basis at all.

**Cause.** `analyze` always added the up and the down matrices, although up orbital p and down orbital p are different functions there.

**Fix.** Such a molecule gets the blocks of each spin, as PySCF's `make_rdm12s` gives them, and the command prints each spin's occupations. The total occupations need the overlap of the two sets of orbitals, which integrals do not hold. The stored `restricted` was too coarse a test: it is also false for one set of orbitals in a field that acts on spin, where the sum is right. So the repulsion is read back from the Pauli terms, and the sum stays if that is the same for all spins. A file of Pauli terms states no molecule, so it gets the same test, to 1e-4, if all its terms are integrals over one or two electrons and all its orbitals repel each other. Without that last condition, random operators lost their summed matrices.

**Test.** `tests/api/test_unrestricted_densities.py`
