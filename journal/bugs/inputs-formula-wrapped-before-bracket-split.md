# A product that goes on with a bracket in the next line is split into two terms

State: open

**Found by** independent testing of the changes to the inputs, by a model.

**How it showed.** `0.5 (X0)` above `(Y1)` was read as a sum, since another line was longer.

**Cause.** A line counts as wrapped only if it is as full as the file's longest.

**Fix.** None was tried yet.

**Test.** `tests/formats/test_two_readings.py::test_a_product_that_goes_on_in_the_next_line_is_refused`, an expected failure.
