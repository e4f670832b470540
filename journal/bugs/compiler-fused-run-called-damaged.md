# A long run of constant gates was called damaged

State: fixed

**Found by** independent testing of the compiler, by a model.

**How it showed.** One two-qubit matrix applied 120,000 times failed 21 times with a norm of 1 - 1.3e-10.

**Cause.** The run was multiplied into one matrix, whose norm had drifted, while the tolerance allowed for one operation.

**Fix.** From planner version 3 on, a fused matrix is made unitary again, and a loaded start is normalised if it has drifted.

**Test.** `tests/compiler/test_awkward_circuits.py::test_a_long_run_of_constant_matrices_stays_unitary`
