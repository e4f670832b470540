# Optimizers whose state is split over ranks and saved at every step

## Problem

SciPy's L-BFGS hides its state and calls the objective from inside its line search, so a crash there
cannot be resumed to the same bits. Dot products over parameters that ranks own in blocks would also
round differently on each rank count. A step takes up to a minute, so the count of evaluations is the cost.

## Choices

**An optimizer is a state machine, and a step is one evaluation.** A line-search trial or an SPSA probe is
committed like any other step. The alternative, several evaluations in one step, would lose up to ten
minutes to one failure.

**One reduction a step.** The textbook two-loop recursion needs a reduction for each of its 2m dot
products, one after another. We run it on coefficients instead, from 132 dot products (at m = 10) that are
summed exactly in one call. They are computed before the trial is known to be accepted. Keeping the Gram
matrix between steps would need fewer, but every rank would report it at every step.

Python's `sum` of floats is compensated from 3.12 on and plain before, so the recursion uses `math.fsum`.
Adam's bias correction keeps running products, since `**` comes from libm.

**The slope decides where the energy cannot.** At -75 Ha the energy resolves 1e-14, which a gradient of
about 1e-7 no longer changes. With Hager and Zhang's test on the slope, the Rosenbrock function shifted by
-75 converges to 1e-11 in its parameters.

## Measurements

`optimizers/compare.py`, on 12 qubits. Millihartree above full CI after 30, 200 and 1,500 evaluations, one
run each. "In 13" means converged by then.

| Method | H2O, UCCSD | LiH, 2-UpCCGSD | H2O, LUCJ | LiH, Givens |
| --- | --- | --- | --- | --- |
| SciPy L-BFGS-B | 0.097 in 13 | 0.109, 0.009, 0.001 | 24.5, 24.2, 2.07 | 11.5, 0.038, 0.006 |
| Our L-BFGS | 0.097 in 12 | 0.109, 0.011, 0.001 | 24.5, 24.1, 1.31 | 16.7, 0.027, 0.002 |
| with a first step of 0.1 | 0.097 in 13 | 0.106, 0.008, 0.001 | 24.5, 24.1, 2.20 | 8.98, 0.048, 0.007 |
| with 30 pairs | 0.097 in 12 | 0.105, 0.006, 0.001 | 24.5, 4.50, 1.51 | 12.4, 0.027, 0.011 |
| Adam, 0.01 | 0.180, 0.097, 0.097 | 0.358, 0.013, 0.005 | 24.7, 4.44, 0.61 | 5.77, 0.084, 0.023 |
| Our SPSA, 0.01 | 3.33, 0.744, 0.098 | 7.31, 4.46, 3.52 | 34.7, 28.0, 24.6 | 20.1, 20.0, 19.9 |
| Our SPSA, 0.1 | 3.33, 0.745, 0.098 | 7.00, 4.02, 3.11 | 34.7, 27.5, 24.6 | 20.1, 19.9, 18.9 |
| Plain SPSA, 0.001 | 4.07, 2.60, 0.160 | 9.15, 5.96, 4.40 | 34.9, 33.5, 27.3 | 20.2, 20.1, 20.0 |
| Plain SPSA, 0.01 | 2.89, 0.378, 0.140 | 7.85, 4.68, 2.89 | 34.0, 27.4, 24.6 | 20.1, 20.0, 19.8 |
| Plain SPSA, 0.1 | no descent | no descent | no descent | 19.9, 19.6, 17.6 |
| One-sided SPSA, 0.01 | 2.94, 0.371, 0.097 | 7.86, 4.70, 2.87 | 34.0, 27.5, 24.6 | 20.2, 20.0, 19.8 |

Ours keeps pace with SciPy. We expected L-BFGS to need a longer first step than Adam's learning rate, and
it makes no consistent difference, so all optimizers share one default. Thirty pairs helped on one problem
of four and would triple the optimizer's part of the manifest, so the default stays at ten.

Adam beat L-BFGS on LUCJ, whose start lies near a plateau 24 mHa up. That is why the manual says "usually".

SPSA with a well-chosen gain is a little quicker than ours, which spends a third evaluation on the
curvature. At ten times that gain it fails outright on three problems, where ours is unchanged. The stable
gain falls with the number of parameters, and nobody can tune it at a minute a step, so we kept the
safeguard. The third evaluation is also what gives the run an iterate with its own energy.
