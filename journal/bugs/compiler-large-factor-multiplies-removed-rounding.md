# A large factor on a parameter multiplied removed rounding in the gradient

State: fixed

**Found by** following a lead from the testing of the compiler, by a model.

**How it showed.** A circuit had an excitation by 30 t, and then a rotation by 3e-12, which was removed. The derivative was off by 2.5e-10, and with 1000 t by 8e-9. Energies were right. The lead had blamed the misfit of an excitation's axis, but any removal does it.

**Cause.** The budgets bound the change of the state, and a derivative multiplies that by the angle's own derivative.

**Fix.** A circuit whose largest factor is w > 4 gets 4/w of each budget. The cost: such a circuit loses its sector sooner if its constant angles are inexact. Stored runs keep their rules.

That first fix left out the Hamiltonian's budgets, and angles that are steep without a factor, such as `sqrt(t)` near 0. The Hamiltonian now gets the same
share. A slope is unknown when the circuit is planned, so the plan's drift lists the angles that are not linear, and the steepest slope that its removals allow.
Beyond that a request gets a strict plan, from which nothing is removed, and a run asks for `--replan`. Giving such circuits no budget at all would have been
simpler, but would cost every transpiled circuit with a product of parameters its sector. The check takes 0.2 ms a step for 1,200 such angles, and
circuits with only linear angles have none.

**Test.** In `tests/compiler/test_awkward_circuits.py`: `test_removed_rounding_does_not_show_in_the_derivative_by_a_large_factor`, and the three tests after it.
