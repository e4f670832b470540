# A first determinant with a remark was skipped as a title

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** The start lost that determinant, and was 87 mHa off.

**Cause.** Any leading line with three words was a title.

**Fix.** A title that begins with a coefficient, or has a number and a determinant like the others, is refused.

**Test.** `tests/formats/test_two_readings.py::test_a_determinant_with_a_remark_is_no_title`
