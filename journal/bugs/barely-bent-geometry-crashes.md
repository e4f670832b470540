# A barely bent geometry raised an error of PySCF

State: fixed

**Found by** independent testing of the fixes after release 0.5.0, by a model.

**How it showed.** BeH2 with its centre 0.002 Å off the axis could not be loaded.

**Cause.** PySCF takes it for linear, and then fails to build the Abelian subgroup. Only the first of those two calls was guarded.

**Fix.** Such a geometry is solved without symmetry.

**Test.** `test_a_geometry_that_is_barely_bent_is_loaded` in `tests/chemistry/test_nearly_cylindrical.py`.
