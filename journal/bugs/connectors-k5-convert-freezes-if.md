# `convert` froze a branch on a parameter

State: partly fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** `if x > 20` was converted as never taken. Beside a square root, even `if y > 0` was.

**Cause.** Comparisons passed unrecorded, and only four other points were checked. A point outside a root's domain was skipped.

**Fix.** A comparison or step function of a parameter in the user's code is refused. That includes an `assert`, which converted before.
Check points are moved back into the domain, parameter by parameter. What remains: a branch on a number that the user took out of the trace,
or on the bare truth of a parameter (`if x:`), calls nothing that autograd reports, and is noticed only if it shows at a check point.

**Test.** `tests/adapters/test_converted_qnodes.py::test_a_far_branch_on_a_detached_number_is_refused`,
`tests/adapters/test_converted_qnodes.py::test_what_would_stay_as_at_the_start_is_refused`,
`tests/adapters/test_converted_qnodes.py::test_angles_with_narrow_domains_convert`
