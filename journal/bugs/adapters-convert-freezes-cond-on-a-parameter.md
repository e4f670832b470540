# `convert` froze `qml.cond` on a trained parameter

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** With `qml.cond(w[1], qml.X)`, the converted circuit gave -0.955 at `w[1] = 0`, and the QNode +0.955.

**Cause.** A truth value was refused only where the user's own code took it, since PennyLane takes values to check them.

**Fix.** One that PennyLane's `cond`, `ctrl` or loops take is refused too.

**Test.** `tests/adapters/test_converted_qnodes.py::test_a_branch_that_pennylane_takes_on_a_parameter_is_refused`
