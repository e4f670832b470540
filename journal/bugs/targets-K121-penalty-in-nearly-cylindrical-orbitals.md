# A penalty on Lz moved trained states in nearly cylindrical orbitals

State: fixed

**Found by** a review of the manual's limits, by a model.

**How it showed.** With one π orbital of O2 raised by 5e-4, the singlet Σ state ends 0.012 mHa below its eigenvalue.

**Cause.** The eigenstate has a trace of another momentum, which the penalty removes.

**Fix.** There is no such penalty unless another momentum lies lower, and a geometry then gets averaged orbitals. The user's own orbitals cannot be averaged.
We tried other weights: 0.03, 0.13, 1 and 10 hartree end 0.38, 0.012, 0.0082 and 0.0078 mHa low. None can do, since the limit is the state of pure Lz, and the eigenstate is not that.
Nor does it help to go on without the penalty: L-BFGS stays 0.012 mHa low for ten steps, and by the thirtieth has fallen 26 mHa to the lower state.
A penalty that left the eigenstate stationary would have it as its own eigenvector, so it could only be built from the answer.
Only orthogonality to the lower state gives it. So ADAPT-VQE now trains the lower states of the Abelian irrep too, with no penalty on Lz, and the run's states are those of the wanted Lz after the diagonalisation.
A fixed ansatz cannot do that: sharing UCCSD's parameters with the lower state cost 45 mHa in (6, 4) and 71 mHa in (8, 6).
So `solve` takes `adapt` there unless an ansatz is named, and any run that would need the penalty is refused, also in `FciSolver`. Orbitals that are uneven by under 3e-7 keep it, since the shift is that squared over the gap.

**Independent attempt** (by a model). `FciSolver` was still 0.010 mHa low. With ADAPT-VQE it now trains the lower states too, and is within 1e-9.

**Test.** `tests/api/test_asked_states.py::test_no_penalty_moves_a_state_in_nearly_cylindrical_orbitals` and the tests after it
