# A first determinant with a remark was still dropped as a title

State: fixed

**Found by** independent testing of the changes to the inputs, by a model.

**How it showed.** With a Unicode minus, or with lists of orbitals above a row of digits, the line was skipped.

**Cause.** The test for a determinant knew only the ASCII minus, and only the next row's spelling.

**Fix.** Both are refused as a title that may be a determinant.

**Test.** `tests/formats/test_two_readings.py::test_a_first_determinant_in_another_spelling_is_no_title`
