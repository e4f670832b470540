# A large factor on a parameter multiplied removed rounding in the gradient

State: partly fixed

**Found by** following a lead from the testing of the compiler, by a model.

**How it showed.** A circuit had an excitation by 30 t, and then a rotation by 3e-12, which was removed. The derivative was off by 2.5e-10, and with 1000 t by 8e-9. Energies were right. The lead had blamed the misfit of an excitation's axis, but any removal does it.

**Cause.** The budgets bound the change of the state, and a derivative multiplies that by the angle's own derivative.

**Fix.** A circuit whose largest factor is w > 4 gets 4/w of each budget. The cost: such a circuit loses its sector sooner if its constant angles are inexact. Stored runs keep their rules.

It remains for angles that are steep without a factor, such as `sqrt(t)` near 0, whose slope is unknown when the circuit is planned and has no bound. Nor does the budget for a Hamiltonian's coefficients shrink. The error is then at most about 1e-10 times the slope.

**Test.** `tests/compiler/test_awkward_circuits.py::test_removed_rounding_does_not_show_in_the_derivative_by_a_large_factor`. `test_removed_rounding_does_not_show_in_the_derivative_of_a_steep_function` beside it is expected to fail.
