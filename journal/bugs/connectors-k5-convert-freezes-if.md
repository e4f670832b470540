# `convert` froze a branch on a parameter

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** `if x > 20` was converted as never taken. Beside a square root, even `if y > 0` was.

**Cause.** Comparisons passed unrecorded, and only four other points were checked. A point outside a root's domain was skipped.

**Fix.** A comparison or step function of a parameter in the user's code is refused. That includes an `assert`, which converted before.
Check points are moved back into the domain, parameter by parameter.

A detached number, or the bare truth of a parameter (`if x:`), calls nothing that autograd reports to a node. An array class of our own
would lose sight of it at the first `np.asarray`, and autograd chooses the class of its boxes itself. So the traced call runs under
`sys.setprofile`, and is refused, with the line, if the user's code asks for a plain value. That includes a value that is only logged,
which converted before. A running profiler pauses meanwhile. For code that reads autograd's private `_value`, only the check points remain.

**Cost.** Converting 1,500 parameters took 0.53, 0.71 and 0.64 s of processor time, against 0.77, 0.50 and 0.31 s, on a busy machine.

**Test.** `tests/adapters/test_converted_qnodes.py::test_a_far_branch_on_a_detached_number_is_refused`,
`tests/adapters/test_converted_qnodes.py::test_what_would_stay_as_at_the_start_is_refused`,
`tests/adapters/test_converted_qnodes.py::test_angles_with_narrow_domains_convert`
