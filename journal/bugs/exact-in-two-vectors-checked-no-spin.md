# `exact` in two vectors did not check its state's spin or angular momentum

State: fixed

**Found by** a model, which compared random models with dense matrices. No release had it.

**How it showed.** With `--vectors 2`, which is also the default where four do not fit, the singlet Σ⁻ of NH (6, 9) came out 330 mHa too low, and the Δ state of N2 544 mHa.
Each was a state of another spin or momentum plus its penalty. The run was called converged, and gave the spin that had been asked for.

**Cause.** Lanczos's method makes and checks its state only if the search has a penalty. It looked for that in a field which the planner clears, once the penalty has become a phase.
The tests on ranks always went on until the state was made, and so saw only the corrected energy.

**Fix.** It looks for the phase. A molecule in two vectors now takes twice the steps, as the manual said. A spin that was not measured is not reported.

**Test.** `test_two_vectors_find_a_state_that_lies_far_above_other_spins_and_momenta` in `tests/api/test_exact.py`, and `test_a_state_of_another_spin_raises_the_penalty` in `tests/rank/test_eigen.py`.
