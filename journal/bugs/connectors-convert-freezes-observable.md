# `convert` froze an observable that depends on a parameter

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** With `Z(0) if x > 0 else X(0)`, or a detached coefficient, energies at other parameters differed from the QNode's.

**Cause.** The check at other points compared only the gates.

**Fix.** It compares the operator too.

**Test.** `tests/adapters/test_converted_qnodes.py::test_what_would_stay_as_at_the_start_is_refused`
