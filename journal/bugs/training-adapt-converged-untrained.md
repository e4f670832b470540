# ADAPT-VQE said converged while its circuit was untrained

State: fixed

**Found by** independent testing of training, by a model.

**How it showed.** 19 of 123 small runs ended as converged with a large gradient, one of them at step 1.

**Cause.** A round ends when its gains flatten. If the pool then met a limit, the run was called converged.

**Fix.** The round then goes on until the optimizer's own tests end it, and the pool is measured again. A run has converged only if both hold at one point, and has stalled if the optimizer did. `FciSolver`'s own loop does the same. Runs take more steps at their end. At first only the optimizer's tests counted, and a circuit of 1,342 angles was still training after 2,000 more steps. So 25 steps that gain less than the pool's limit now end the round too, if the gradient is below 1e-3 of the Hamiltonian's weight. That first changed where stored runs end, so those keep their old end if their gradient is below 1e-3 of the Hamiltonian's weight.

**Test.** `tests/api/test_awkward_training.py::test_a_circuit_is_trained_to_the_end_though_its_pool_gives_nothing`
