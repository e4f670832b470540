# Density matrices came without their orbitals

State: fixed

**Found by** independent testing of release 0.3.0, by a model.

**How it showed.** In orbitals rebuilt by PySCF, LiH's dipole was 5.94 D for 6.12.

**Cause.** qshard fixes the orbitals' signs, and kept only their integrals.

**Fix.** [The run stores them](../stored-orbitals.md), and they are given out with the dipole.

**Test.** `tests/chemistry/test_orbital_basis.py`
