# A circuit whose gates cancel could not act on a stored start

State: fixed

**Found by** a test of [dropped residues](dropped-residue-times-a-large-spread.md), whose circuit was lowered to nothing.

**How it showed.** With a stored `start` in full storage, a circuit without gates, or with `h(4).h(4)`, ended in a `ValueError` from `zip`.

**Cause.** `spans_ahead` gave one span for no groups of gates.

**Fix.** It gives none.

**Test.** `test_gates_that_cancel_leave_the_start_as_it_is` in `tests/api/test_origins.py`
