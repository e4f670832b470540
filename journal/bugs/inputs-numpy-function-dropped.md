# `np.cos(0.3)` was read as 0.3

State: fixed

**Found by** independent testing of the input files, by a model.

**How it showed.** Operators and parameters with NumPy's functions gave wrong energies in silence.

**Cause.** Four patterns that were meant for `np.float64(x)` took any name after `np.`.

**Fix.** One pattern lists NumPy's number types. Any other name is refused, and the error shows it.

**Test.** `tests/formats/test_whole_operators.py::test_a_numpy_function_is_named_and_a_numpy_type_is_read`
