# Beyond full CI, `solve` kept the reference's symmetry against its estimates

State: partly fixed

**Found by** a review of the manual's limits, by a model.

**How it showed.** In 45 diatomics with a selected CI cut to 64 determinants, the kept symmetry was over 1.6 mHa too high 10 times, by up to 66 mHa.

**Cause.** We had trusted the reference more than a second-order estimate.

**Fix.** The symmetry that is estimated lowest is trained, which was wrong once, by 1.6 mHa. Asking also for a lower variational bound was wrong twice. An estimate can still err, and only an exact energy then shows it for sure.
No cheaper test can: a selected CI bounds each symmetry from above, and ranking them needs a bound from below, for which every determinant counts.
A sure ranking would also solve full CI: put any Hamiltonian in one symmetry and a known level in another, and bisect on that level.

**Test.** `tests/api/test_asked_states.py::test_beyond_full_ci_the_lowest_symmetry_is_trained`, and the expected failure `tests/api/test_asked_states.py::test_beyond_full_ci_a_symmetry_that_is_estimated_too_high_is_found`
