# The move off a stationary start can leave an angle's domain

State: open

**Found by** independent testing of chemistry, by a model.

**How it showed.** A run that began at its minimum, near the edge of an inverse sine's domain, failed with "is not finite". So did `resume`.

**Cause.** The moved point is committed as an iterate, so `retreated` has nothing to go back to. `nudge` knows only the slopes at the start. Where those vanish, they do not bound the move either.

**Fix.** None was tried yet. Shorten the move until the angles are finite and within their bound, before it is committed.

**Test.** `tests/open/test_chemistry.py::test_the_move_off_a_stationary_start_stays_in_the_domain` is expected to fail.
