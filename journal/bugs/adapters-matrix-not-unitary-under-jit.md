# Under jit, a matrix that is not unitary was called not finite

State: fixed

**Found by** independent testing of the adapters, by a model.

**How it showed.** The refusal said "a parameter is not a finite number". Reading the code showed that a compiled diagonal, or a multiple of a gate, had no check of its value at all.

**Cause.** Compiled code signalled the fault by turning the gate's angles into NaN.

**Fix.** A callback makes the same check as without `jit`, for matrices, diagonals, multiples and exponents alike (`unitarity.py`).

**Test.** `tests/adapters/test_pennylane_unitarity.py::test_every_kind_of_compiled_gate_must_be_unitary_and_stay_so`
