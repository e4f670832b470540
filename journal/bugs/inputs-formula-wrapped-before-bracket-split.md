# A product that went on with a bracket in the next line was split into two terms

State: fixed

**Found by** independent testing of the changes to the inputs, by a model.

**How it showed.** `0.5 (X0)` above `(Y1)` was read as a sum, since another line was longer.

**Cause.** A line counted as wrapped only if it was as full as the file's longest, and only in a file with signs.

**Fix.** Below a term with a sign or a coefficient, a bracket without one is refused, as an operator always was. So is a possible factor
within brackets, or in a file that has signs at other line breaks. No width is involved in these. What is left is the list of bare Pauli
strings, which must stay a sum. Widths of lines first decided there, and made a sum of `X0 X1` above `Z2 + Z3 + Z4`. [That is now refused](../prose-in-inputs.md).

**Test.** `tests/formats/test_two_readings.py::test_a_product_that_goes_on_in_the_next_line_is_refused`,
`tests/formats/test_whole_operators.py::test_a_product_that_was_broken_by_hand_is_not_split`,
`tests/formats/test_whole_operators.py::test_lines_are_added_where_the_file_shows_that_they_are_terms`
