# `pool_gradient` could be an estimate

State: fixed

**Found by** a review before release 0.4.0, by a model. No release had it.

**How it showed.** In a sector of over 2^19 amplitudes, the status of a growing run had a `pool_gradient` that was off by percents. A run that met `--max-angles` kept it for good.

**Cause.** Rounds are chosen by an estimate, which was stored in the field of the exact value.

**Fix.** The estimate is `pool_gradient_estimate`, and `pool_gradient` is the last exact value. A null there would have broken programs that format the number. So the first measurement is exact, which costs nothing from a few determinants, since it skips only empty cores. That value alone was still 0.66 at step 150 of stretched nitrogen, where the estimate was 0.005. So the pool is also measured after every 50th step, for the price of two or three steps. The round that meets `--max-angles` is chosen again by the exact gradient.

A round that a poor estimate had chosen could also end the run as converged, by gaining nothing. Another round follows it now.

**Test.** `tests/api/test_adapt.py::test_an_estimate_is_never_reported_as_the_pools_gradient`, and `tests/api/test_adapt_estimates.py`
