# `FciSolver` went on growing a circuit that was good enough

State: fixed

**Found by** a model that ran it on N2 with 10 electrons in 12 orbitals, and stopped it after 46 minutes, at 6,802 angles and an error of 5.7e-6.

**Cause.** The state was judged only when the pool promised under 1e-7. In a large circuit a step removes under 1% of the error, and its time grows with the angles, so that limit lies far beyond the tolerance of 1e-5.
Above 100,000 determinants the judge also went by the variance, which asks for more, although the last verdict computed the full CI anyway.

**Fix.** On ranks the circuit grows in stretches of 50 steps. From 2,000 angles on it is judged after each, and before the first. Smaller ones still reach the tight limits, which CASSCF's gradients profit from. A large circuit is judged by the full CI of its own symmetry, if that is cheap. Computing that of all symmetries first cost a minute, also where no circuit grew large.

**Test.** `tests/adapters/test_growing_solver.py`

**Measured.** That CASCI now converges after 550 steps, at 5,297 angles and 9.7e-6, in 14 minutes on a crowded host. Its rank computes all that time, about 1 s a step at the end, since L-BFGS gains little in each.
Rounds of 700 angles were worse: 5e-4 at 2,459 angles, against 9e-5.
