# A bracket that had wrapped to the next line was added instead of multiplied

State: fixed

**Found by** independent testing of the input files, by a model.

**How it showed.** `- 2` and then `(X0 + X1)` on the next line gave -2 + X0 + X1. Also, `1.0 + 0j * Z(0)` was Z0.

**Cause.** Only a bare operator at the start of a line was checked for two readings, and only after a coefficient.

**Fix.** A bracket there is refused, unless it holds one term with its coefficient, as PennyLane prints it. A bare operator after a full line is also refused, in a file that has sums within its lines. A spaced `a + bj *` is a sum as in Python, and is refused if b is zero.

**Test.** `tests/formats/test_whole_operators.py::test_a_wrapped_formula_keeps_its_value_or_is_refused`
