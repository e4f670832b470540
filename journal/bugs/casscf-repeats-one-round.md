# CASSCF repeated one round 500 times, and failed

State: fixed

**Found by** independent testing of inputs and results, by a model.

**How it showed.** H2 (2,4) in cc-pVDZ at 4.5, 6 and 6.5 Å, and Li2 (2,8) at 30 Å, reached their energy early, and then failed with "the orbitals have not settled in 500 rounds".

**Cause.** Nearly empty active orbitals make the Hessian nearly singular, so Newton's move was cut short. Such a move is made only if it gains 1e-11, and the gradient stayed above its limit with nothing moved.

**Fix.** If nothing moved, and the states are already as accurate as the next round would make them, the orbitals take Newton's step with 0.001 added to every curvature.
Those four cases now end in 40 to 67 applications of H. Seven others of the same curves, which release 0.5.0 finished, have its energies to the last bit and its numbers of steps.

**Test.** `test_nearly_empty_active_orbitals_settle` in `tests/api/test_orbital_saddles.py`.
