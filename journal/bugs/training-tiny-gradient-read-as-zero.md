# A gradient below 2e-22 counted as zero

State: fixed

**Found by** independent testing of training, by a model.

**How it showed.** Two spins in joules were converged at step 1, with a gradient norm of 0.

**Cause.** Its squares went into an exact sum that is cut off at 2^-144.

**Fix.** The norm is taken again after scaling by a power of two if it is tiny or overflows. The variance uses the same sums, so a small Hamiltonian is scaled for it too.

**Test.** `tests/api/test_awkward_training.py::test_a_tiny_gradient_is_not_taken_for_convergence`, `::test_a_gradient_of_any_size_has_its_length`
