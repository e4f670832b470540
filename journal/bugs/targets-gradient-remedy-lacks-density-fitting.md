# The remedy for a refused gradient did not help a CAS object with density fitting

State: fixed

**Found by** a model. The test that showed it was not recorded.

**How it showed.** For a run that began from `CASSCF(field, ...).density_fit()`, the nuclear gradient was refused with the advice to give its mean field. With `field` it was refused again.

**Cause.** The CAS object fits its integrals by itself, and that mean field does not.

**Fix.** The message asks for the mean field with that `density_fit()`. The gradient is then PySCF's.

**Test.** `tests/api/test_nuclear_gradient.py::test_the_remedy_for_a_cas_object_s_density_fitting_ends_the_refusal`
