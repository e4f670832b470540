# A Hamiltonian's constant term under a control was compiled as an X rotation

State: fixed

**Found by** independent testing of the compiler, by a model.

**How it showed.** A controlled Trotter step gave 0.900 for 0.825, and other circuits crashed the planner. A tiny trial was right, since it skips the searches.

**Cause.** Folding took a rotation with no letter and one control for a one-qubit gate, and read the empty string as the axis X.

**Fix.** Folding leaves such a gate alone. Under the older planner versions a circuit with one is not folded at all, since their plans are right only where they did not fold. A stored plan of such a circuit is compared with that lowering. If the angles differ, a training run is refused until `resume --replan`, and a simulation starts again.

**Test.** `tests/compiler/test_awkward_circuits.py::test_a_controlled_constant_term_is_a_phase` and the two after it, and `tests/oracle/test_degenerate_circuits.py`
