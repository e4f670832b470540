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
qubits repeat only later, and a count such as `top 10` in a title. These are read again. So are a bracketed sum whose product with the
line above is not Hermitian, a last constant in a formula that no library printed, remarks such as `# gamma fixed`, and a column under
`p1,p2`. Seven files have another value, since their comments state bohr or a charge, which the release passed over. 27 are still refused:

| Files | Text | The other reading |
| --- | --- | --- |
| 16 | PennyLane's print with an `I`, then `+ 0.5` and no line break | The same bytes are a longer print that was cut |
| 2 | `X0` above `X1` within `0.5 * (...)`, and `1.5` above `(X0 X1)` | A product |
| 1 | `0.5 + 0j * Z0` | A sum, as in Python |
| 1 | `np.sqrt(1) * Z0` | None, but no function is read. The release dropped it, and was right by chance |
| 4 | `# gamma and beta` above the values of `beta, gamma` | The first value is gamma's |
| 3 | The XYZ comments `step 5 (a.u.)`, and `R=2.0 (bohr)` that fits no distance | The positions are in bohr |

The patterns that read a unit from prose were [deleted later](../stated-not-guessed.md).

**Test.** `tests/chemistry/test_xyz_comments.py`,
`tests/formats/test_two_readings.py::test_a_title_that_has_no_coefficient_with_a_determinant_is_skipped`,
`tests/formats/test_whole_operators.py::test_a_bracket_whose_product_would_not_be_hermitian_is_a_term`,
`tests/formats/test_parameter_names.py::test_a_title_that_gives_no_other_order_is_skipped`,
`tests/formats/test_whole_operators.py::test_lines_that_no_wrapping_explains_are_added`
