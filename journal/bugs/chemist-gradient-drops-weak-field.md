# The nuclear gradient left out a field or point charges

State: fixed

**Found by** independent testing of the chemistry, by a model.

**How it showed.** Water in a field of 1e-4 across its plane had a slope of 9.2e-6 for 8.9e-5. H2 between two charges had 0 for -0.0115.

**Cause.** Without a mean field the gradient is the bare molecule's. Only the active integrals were compared, and by symmetry they differed in second order or not at all.

**Fix.** The one-electron integrals over all orbitals are compared too. That does not show the charges beside H2, whose s functions do not feel them. So a new run also notes whether its mean field has terms of its own, at its geometry or a moved one. An earlier run of that kind cannot be told from a bare one.
The check of a given mean field's slope allowed 1e-5, which a weak field passes. It now takes a difference of fourth order, and allows 2e-7. That alone refused HI with X2C, so the limit also grows with the energy.
At first `solve` still answered for those charges from a bare molecule's run, which it now refuses.

**Test.** `tests/api/test_whole_pyscf_objects.py::test_charges_that_no_integral_shows_need_the_mean_field`, `tests/api/test_whole_pyscf_objects.py::test_a_weak_field_across_the_molecule_is_not_dropped`
