# A `Mole`'s common origin changed the dipole

State: fixed

**Found by** independent testing of the chemistry, by a model.

**How it showed.** After `set_common_orig_`, neutral LiH had a dipole of +0.70 for -2.32.

**Cause.** The electrons' positions were about that origin, and the nuclei's about 0.

**Fix.** Both are about 0. A stored dipole is recomputed from the run's `mole` and `mo_coeff` when it is read, and replaced if the two differ by an origin. That needs PySCF, without which it stays as stored.

**Test.** `tests/api/test_whole_pyscf_objects.py::test_a_common_origin_does_not_change_the_dipole`, `tests/api/test_whole_pyscf_objects.py::test_only_a_wrong_stored_dipole_is_mended`
