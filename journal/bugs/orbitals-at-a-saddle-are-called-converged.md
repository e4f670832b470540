# Orbitals that were measured to be a saddle were called converged

State: fixed

**Found by** independent testing of the known issues, by a model.

**How it showed.** Water (6,4) in 6-31G ended `converged`, with no notice, 5.8 mHa above the orbitals of broken symmetry that PySCF reached from it after a small push.

**Cause.** The search for the active irreps measured the negative curvature, and dropped that knowledge if no exchange gained.

**Fix.** A new run notes it, unless an irrep was asked for. `solve`, `exact` and `sweep` then give a `doubt` and a warning, and are not `converged`. The energy and the nuclear gradient are still those of the symmetric orbitals.
In eight spaces of water, the five with a doubt fell by 3.1 to 8.2 mHa after a push, and the three others by under 0.001 mHa.

The broken minimum is still not sought, since it has a mirror image. Spaces that are too large for a classical CASSCF have no such measurement, and neither have runs of earlier releases.

**Test.** `test_a_saddle_is_not_called_converged` in `tests/api/test_given_choices.py`.
