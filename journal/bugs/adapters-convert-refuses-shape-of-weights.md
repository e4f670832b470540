# `convert` refused a QNode that read `weights.shape`

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** `for k in range(w.shape[0])` was said to take a plain value. It had worked before the fix for detached parameters.

**Cause.** That fix knew autograd's `getval` by its name, which is `<lambda>`. So are the properties `shape`, `size`, `ndim`, `dtype` and `T`.

**Fix.** It compares the code object.

**Test.** `tests/adapters/test_converted_qnodes.py::test_asking_for_a_shape_is_no_branch`
