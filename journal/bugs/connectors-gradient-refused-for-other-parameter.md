# `EstimatorGradient` refused because of a parameter that was not asked for

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** With data encoded as `arcsin(x)` at 1, a weight's gradient was refused as not finite.

**Cause.** Every parameter was differentiated, and the chosen ones picked afterwards.

**Fix.** If that is refused, the other parameters are bound first. They are not always bound, since each value would need a new plan.

**Test.** `tests/adapters/test_qiskit_parity.py::test_a_parameter_that_is_not_asked_for_needs_no_derivative`
