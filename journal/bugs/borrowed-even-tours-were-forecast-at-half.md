# An even tour on more ranks than planned was forecast at half its bytes

State: fixed

**Found by** an independent attempt (by a model), after the tour's author suspected it. It was never released.

**How it showed.** A one-rank plan with even storage, placed on two ranks, was forecast to send 6.7 vectors for H psi, and sent 14.1. Results were right.

**Cause.** The forecast left out the odd half of whatever an operator's pass sends. But a stop that borrows columns sends them in its rotated bases, where no half is zero.

**Fix.** Such a transmission says that it `is_turned`, and counts whole.

**Test.** `tests/rank/test_even_tour.py::test_a_whole_tour_on_more_ranks_sends_what_was_forecast`
