# A gradient failed where late terms cancelled the rest of H psi

State: fixed

**Found by** independent testing of the engine, by a model.

**How it showed.** `math domain error` on two ranks, for a closed shell and a sum of spin densities.

**Cause.** The squared length of H psi is a square plus a difference of squares. Where H psi is 0 that is noise of either sign, and its root was taken.

**Fix.** The root is of its size. The checks that it scales already allow for rounding, by a second evaluation.

**Test.** `tests/rank/test_late_terms.py::test_late_terms_may_cancel_all_others`
