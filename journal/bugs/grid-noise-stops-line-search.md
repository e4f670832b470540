# With a grid, L-BFGS did not reach a tight tolerance

State: fixed

**Found by** an independent attempt to break the grid, by a model. No release has a grid.

**How it showed.** A product state of 10 qubits was trained under weak fields and strong YY terms, to a gradient of 1e-10. Without a grid, four such Hamiltonians took 18 to 25 steps.
With one, three of them had not converged after 200 steps, or with `--history 10` were called converged after 126 to 157, at up to 7.6e-10. Every value was within its bound.

**Cause.** The line search lets the slope decide only where two energies differ by under 1e-14 of their size. The grid moves an energy by up to twice the root of the variance times psi's error, here 3e-14.
So it took that noise for a rise, and rejected good trials. Trained molecules hide this, since their variance is small and their energy large.

**Fix.** The optimizer is told the energy's bound, and the slope also decides within two such bounds. All eight runs then took as many steps as without a grid. Plans without a grid keep their bits.

**Left.** A tolerance of 1e-13 lies below the derivatives' own noise. Those runs ended at 1e-12, as they do without a grid, but took up to 78 steps for 20.

**Test.** `tests/rank/test_grid.py::test_lbfgs_converges_as_far_and_as_soon_as_without_a_grid`
