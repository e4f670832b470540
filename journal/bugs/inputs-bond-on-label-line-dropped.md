# The bond behind a label was lost

State: fixed

**Found by** independent testing of the inputs, by a model.

**How it showed.** `print("bonds =", array)` of a ring gave the open chain's energy.

**Cause.** Brackets were removed as a unit, and any two words passed for a header.

**Fix.** `formats/tables.py` makes each line a row or a text. One with two numbers in a row is never a title, and a label is split from its list.

**Test.** `tests/formats/test_written_tables.py::test_bonds`
