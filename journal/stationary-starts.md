# Leaving a stationary start

**Problem.** Parameters default to 0. For `ry` and `cz` on Hartree-Fock, every derivative then vanishes, and stretched H2 stayed 233 mHa too high under every optimizer.

| Option | Verdict |
| --- | --- |
| The Hessian's lowest direction | A gradient for each parameter, and blind to a saddle of higher order |
| A random default start | It changes every run that works today, and does not help a start that the user gives |
| A fixed move, once the first step shows no slope (chosen) | No cost unless the start is stationary. It is part of the optimizer's update, so every route and rank count has it, and the manifest holds the result |

**When.** Exact zeros alone are too few: at Hartree-Fock the singles' derivatives are about 1e-8, where L-BFGS with a tolerance converges and SGD hardly moves. But a limit of 1e-5 for every start would throw each warm start
off its minimum. So that limit holds only where all parameters are multiples of π/4, which no training produces. Adam's move does not shrink with the gradient, so it keeps its formulas unless its tolerance would end the run.
SPSA has no gradient, and is judged by its first two probes. The state marks that, so a run of 0.4.1 that stopped between them goes on with its bits.

**How far.** Each angle moves by 0.05 to 0.1, with sizes and signs from a hash of its number, so that no symmetry survives. For 1,200 angles that would be a move of 2.6, far from a start that may have been good, so the whole is at most 0.5.
A parameter that feeds many gates moves less by that factor.

**ADAPT-VQE** from an eigenstate has no slope in the pool either, and perhaps no parameter. Its first round then takes up to 32 generators with such angles. The pool's model gives only the sizes of curvatures,
but their change with the energy shows the sign, so those that lead down come first. We did not stop at those: that estimate sees only the diagonal of H, and is zero for |+-> under X terms.

**The notice** is committed with its step. It first reached the history but not the client, which drops notices from before the last step that it has seen. A step's own events now stand after it.

**Cost.** A start at a true minimum is left too. Adam, SGD and SPSA never quite return: after 100 steps one qubit was 3e-8, 3e-4 and 1e-3 above its start, where 0.4.1 had stayed. So the start remains the result until an iterate is lower.
That is the procedure's rule, and the optimizer's path is the same. A growing circuit and relaxing orbitals go on from the result, so they are exempt.

**Limits.** A saddle that training runs into later is not tested, nor an angle that symmetry holds while others have a slope. Hartree-Fock under `ry` and `cz` is flat beyond the move: Adam at its default rate needs 400 to 600 steps to leave it.
