# SPSA failed for good once its learning rate had underflowed

State: fixed

**Found by** independent testing of training, by a model.

**How it showed.** With the exponential schedule the run and every resume ended in a division by zero near step 1,070.

**Cause.** The gain was computed from the inverse of the rate, and the curvature from the square of the perturbation.

**Fix.** A rate of zero gives no move, and the square is not formed where it underflows. Other bits are unchanged.

**Test.** `tests/api/test_awkward_training.py::test_spsa_divides_by_nothing_that_has_underflowed`
