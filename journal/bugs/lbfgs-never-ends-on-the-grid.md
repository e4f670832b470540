# L-BFGS never ends if its tolerance lies below the grid's noise

State: open

**Found by** independent testing of chemistry, by a model.

**How it showed.** With `gradient_tolerance=1e-12` on the grid, the energy was final after 50 steps, and the run went on for all 1,500.

**Cause.** `without_noise` caps its floor at the tolerance. The line search then accepts trials by their noisy slopes, so it never stalls.

**Fix.** None was tried yet. The smallest gradient that counts must allow for the grid. Stored runs must keep their bits.

**Test.** `tests/open/test_chemistry.py::test_lbfgs_ends_although_its_tolerance_lies_below_the_grid_s_noise` is expected to fail.
