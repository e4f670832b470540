# A long evolution under a large observable is off by up to 2.4e-10

State: open

**Found by** independent testing of long evolutions, by a model.

**How it showed.** The manual's first figure for H's size times the time and an observable's size was 1e6. There, with H = Z0 + 0.0078 Z0 Z1, the mean of 1e4 X0 is off by 2.4e-10 at the time 99. Other coefficients gave 1.5e-11 to 1e-10, and with 1,500 rows up to 2.2e-10.

**Cause.** An element of H is a sum of coefficients, rounded to a double. That moves a frequency by up to 2.2e-16 of H's size. Each row also rounds the state, which probably adds up as the root of their number, and shows under an observable near 1e4.

**Fix.** None yet. [The part with a bias is gone](many-rows-drift.md). The rest needs more digits than a double has, in H's elements and in the state, which was not tried.
The first error is in proportion to the product, so it stays below 1e-10 up to about 4e5 in this case.

That figure had been extrapolated from one case, and the manual now says 1e5. Larger products are still accepted without a warning, so the bug stays open.

**Test.** `tests/open/test_step.py::test_an_evolution_at_the_largest_promised_size` is expected to fail.
