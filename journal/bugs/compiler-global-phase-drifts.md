# Amplitudes missed 1e-10 at 1,200 ordinary angles

State: fixed

**Found by** independent testing of the compiler, by a model.

**How it showed.** With 4,000 gates and all angles 6.1, amplitudes were off by 2.2e-10, and an overlap by 1e-9.

**Cause.** The global phase was one plain sum of a term for each parameter. It reached 1e4, and equal terms round alike.

**Fix.** From planner version 3 on, the expression reduces each term and each partial sum modulo 2 pi. A balanced tree alone would still fail at large angles. Stored plans are evaluated as before.

**Test.** `tests/compiler/test_awkward_circuits.py::test_the_global_phase_of_many_equal_angles_does_not_drift`
