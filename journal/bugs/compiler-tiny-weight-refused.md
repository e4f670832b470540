# A weighted sum with one very small weight was refused as not finite

State: fixed

**Found by** independent testing of the compiler, by a model.

**How it showed.** `ry(1e-310 a + b)`, as in a Gaussian basis, was refused at all parameters.

**Cause.** A linear form was divided by its first weight.

**Fix.** From planner version 3 on, it is divided by its largest number if the first is over 2^64 times smaller. A form that overflows is evaluated as written.

**Test.** `tests/compiler/test_awkward_circuits.py::test_a_tiny_first_weight_overflows_nothing`
