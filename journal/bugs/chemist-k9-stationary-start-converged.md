# `train` from an excited eigenstate is converged at once

State: cannot be fixed here

**Found by** independent testing of training, by a model.

**How it showed.** ADAPT-VQE of H2 from its highest state stopped there, 0.69 hartree above full CI.

**Cause.** Every first derivative vanishes in an eigenstate.

**Fix.** None. For `train`, `converged` means that the optimizer has reached a stationary point, and a general operator has nothing to
compare with. Second derivatives would cost a gradient for each parameter, and still pass a local minimum. `solve` and `sweep` of a molecule claim more, and test it. The find's script demands that of `train`, so the test here demands
it of `solve`.

**Test.** `tests/chemistry/test_wanted_state.py::test_solve_does_not_call_an_excited_stationary_start_converged`, and the expected failure `tests/api/test_asked_states.py::test_a_training_from_a_maximum_does_not_stop_there`
