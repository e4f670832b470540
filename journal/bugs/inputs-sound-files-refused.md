# Files that the last release read rightly were refused

State: fixed

**Found by** a differential run of the released readers, by a model.

**How it showed.** The XYZ comments `frame 1 (bohr)` and `in angstrom, not bohr`, a formula with `X0` on the line above `Z0 + Z1`, the title
`0.74 angstrom H2` above determinants, `np.float_(0.5)`, and a few more. No release had this bug.

**Cause.** The fixes for text with two readings refused by a text's outline, without asking whether the second reading was possible.

**Fix.** A count or an energy is no length, and a stated bond length is compared with the positions. A line can have been wrapped only if
the one before was full. A title needs a coefficient and a determinant to be doubted. Of 688 texts written to probe the changes, those that
are still refused have two readings or contradict themselves: a bracketed sum on a line of its own, `0.5 + 0j * Z0`, a last bare number
without a line break, comments that list inputs in another order, and names that are not the circuit's. 1,059 files and their variants as
editors save them give the released values. `X0 + X1` above `Z0 + Z1` was refused by the release too, and still is.

A second comparison, of 2,103 files that the release reads, found more: lists with each term in brackets, lists of Pauli strings whose
qubits repeat only later, and a count such as `top 10` in a title. These are read again. 49 are still refused, all of the kinds above, or
with a function, a bare operator below another within brackets, a first bare number above a bracket, or a unit that may be the positions'. Five
have another value, since their comments state bohr or a charge, which the release passed over.

**Test.** `tests/formats/test_two_readings.py::test_a_comment_with_one_reading_is_read`,
`tests/formats/test_two_readings.py::test_a_title_that_has_no_coefficient_with_a_determinant_is_skipped`,
`tests/formats/test_whole_operators.py::test_lines_that_no_wrapping_explains_are_added`
