# The client's full CI failed, or lost digits, for linear molecules with a deep core

State: fixed

**Found by** a model, which compared 56 states of diatomics with dense matrices. Release 0.3.0 lost the same digits.

**How it showed.** Seven states of PH and ClO with all electrons did not converge in 3,000 iterations, so `solve` had no exact energy. The Δ states of SH were wrong by up to 9e-8.

**Cause.** The search puts everything outside the target at the top of the spectrum, which is about 200 hartree higher there. That multiplies the projector's rounding, in the residual and in the eigenvalue.

**Fix.** A small residual is projected before it is judged, and the energy is the mean of the plain Hamiltonian in the final state. That takes one more application.

**Test.** `test_a_deep_core_does_not_spoil_the_energy_of_a_linear_state` in `tests/chemistry/test_wanted_state.py`.
