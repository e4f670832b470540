# A Hamiltonian's constant term under a control was compiled as an X rotation

State: fixed

**Found by** independent testing of the compiler, by a model.

**How it showed.** A controlled Trotter step gave 0.900 for 0.825, and other circuits crashed the planner. A tiny trial was right, since it skips the searches.

**Cause.** Folding took a rotation with no letter and one control for a one-qubit gate, and read the empty string as the axis X.

**Fix.** Folding leaves such a gate alone. If planner 1 or 2 planned a circuit with one, a training run is refused until `resume --replan`, and a simulation starts again.
A [finer check missed some](compiler-miscompiled-plan-passed-its-check.md).

**Test.** `tests/compiler/test_awkward_circuits.py::test_a_controlled_constant_term_is_a_phase` and the two after it, and `tests/oracle/test_degenerate_circuits.py`
