# The nuclear gradient of a run of 0.4.0 left out point charges

State: fixed

**Found by** a review of the known issues, by a model.

**How it showed.** H2 between two charges, solved by 0.4.0, got the bare molecule's force of 0.

**Cause.** With only s functions, symmetry can hide the charges from every integral, and 0.4.0 did not note them.

**Fix.** For a run without the later notes, in such a basis, `nuclear_gradient` and `to_casscf` need `mean_field=`. `solve` does not, since it has just compared the run with its source.

**Independent attempt** (by a model). It only read the change, and saw the test fail on 0.4.1.

**Test.** `tests/api/test_whole_pyscf_objects.py::test_a_run_that_has_not_noted_such_charges_needs_the_mean_field`
