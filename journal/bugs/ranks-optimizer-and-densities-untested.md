# The test of a new machine left out the optimizer, density matrices and the pool

State: partly fixed

**Found by** a model that read [the test of a new machine](ranks-defect-in-h-psi-passes-rehearsal.md).

**How it showed.** With a defect put into a rank's optimizer or density passes, a step or a round of ADAPT-VQE ended without an error. No real machine has shown it.

**Cause.** The proof repeats the last step's energy and gradient. It cannot repeat the move, since no run keeps the optimizer's state before it, nor the pool, which was measured with an earlier plan.

**Fix.** Both have the same bits on any machine, so no stored reference is needed. Each rank runs its optimizer on a small quartic, and the density passes on two vectors of 36 amplitudes, and compares the results with known ones to 1e-12. That also tests a run's first machines, and the error names the rank. A fermionic pool is measured by those passes, and any other by the adjoint's kernels, which the proof runs.

**Cost.** Once in each process: 1 to 14 ms for the optimizer, and 7 ms for the densities.

**What remains.** Rank 0 alone chooses from the pool and moves the orbitals, and no test covers that.

**Test.** `tests/rank/test_self_tests.py`, which has expected failures for the choice from the pool and for the orbitals' derivatives.

The first version sized the density matrices by the stored shape, which is padded for two orbitals. They came out 3 by 3, and `tests/api/test_sameness.py` failed.
