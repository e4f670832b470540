# A nuclear gradient included the slope of a slight penalty

State: fixed

**Found by** a review of the manual's limits, by a model.

**How it showed.** With `uccsd`, the B1 singlets of water and methylene end with a spin penalty of 0.043 mHa, and got a gradient that is the slope of the energy plus that.

**Cause.** The limit of 0.05 mHa came from [one case](nuclear-gradient-of-another-energy.md).

**Fix.** It is now 0.001 mHa, which by that case is a slope of 2e-6 a bohr, far below the optimizer's tolerance of 1e-4. That is still no bound. `adapt` leaves under 1e-9 hartree for both states, and so keeps its gradient.

**Test.** `tests/api/test_nuclear_gradient.py::test_a_slight_penalty_bars_the_gradient_too`
