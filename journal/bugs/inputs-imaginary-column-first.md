# Real and imaginary parts of determinants were swapped if `imag` came first

State: fixed

**Found by** independent testing of the table reader, by a model.

**How it showed.** pandas' JSON and `det,im,re` gave an energy of -0.96 for 0.96. The same test found that a title such as `# CASCI ground state` barred complex coefficients.

**Cause.** The two numbers were taken by their places, and any "im" above the rows allowed the second. The first line that looked like a header decided, even above the real one.

**Fix.** `formats/determinant_columns.py` lists what is allowed: two columns of numbers need a file without any text, or a line that has only column names.
Positive numbers that may be weights need such a line too; before, "CI" anywhere in a comment was enough.

Release 0.4.1 listed what was forbidden, in nine patterns for phrases such as "imaginary part after real part". Four rounds of tests each found further phrases,
and two mends reopened earlier ones. The price of the new rule is that a harmless title above two columns needs a header beside it.

**Independent attempt.** A model found the same fault in the other pair of columns: under `beta alpha coefficient`, the spins were swapped. With the cell of a real part empty, the imaginary part was read as real.
A column called `abs` or `|c|` passed for amplitudes. The header is now obeyed, and the other two are refused.

**Test.** `test_a_header_tells_the_real_part_from_the_imaginary` and `test_two_numbers_that_may_not_be_real_and_then_imaginary_are_refused` in `tests/formats/test_nothing_skipped.py`, and `tests/formats/test_determinant_columns.py`
