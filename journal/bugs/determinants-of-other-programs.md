# Spin couplings, and digits from the left, gave other starts

State: fixed

**Found by** review of the known limits, by a model.

**How it showed.** The singlet coupling `ud` became half a triplet, and `1100 1100` filled the highest orbitals. Each had a warning.

**Cause.** Both readings were seen, and one was taken.

**Fix.** Both are refused, with the spelling that settles them.

**Test.** `tests/formats/test_determinants.py::test_what_other_programs_mean_otherwise_is_refused`
