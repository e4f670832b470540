# The variance of HI was off by 1e-8

State: fixed

**Found by** independent testing of the engine, by a model.

**How it showed.** Its Hartree-Fock state gave 0.0230717026 for 0.0230716929.

**Cause.** The variance was the mean square less the squared mean, and the mean was some 1,000 hartree.

**Fix.** A kernel adds up the squares of H psi less the mean times psi. It leaves both vectors as they are, so gradients keep their bits. Variances change in their last digits.

**Test.** `tests/rank/test_variance.py::test_a_large_mean_costs_no_digits`
