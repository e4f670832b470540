# A transpiled circuit loses a sector that earlier releases kept (K253)

State: open

**Found by** independent testing of the known bugs, by a model, and by the corpus of transpiled circuits.

**How it showed.** After Qiskit's levels 1 to 3, or with angles of 14 or 15 digits, a circuit gets the full vector and a warning, and may be refused for memory. 0.5.0 lost 3% of the corpus. Under an operator of the size 72 it is now 18%.

**Cause.** Keeping the sector removes the transpiler's rounding errors, and the proven bound on a mean adds them all up in the worst direction. [Estimates gave wrong values](K212-small-errors-bought-structure.md).

**Fix.** None yet. [The budget's entry](../error-budget.md) has the figures, and six ideas with what each would gain.

**Test.** `tests/api/test_removed_errors.py::test_quarter_turns_to_14_digits_keep_their_sector_under_a_large_operator` is expected to fail. It passed on 0.5.0.
