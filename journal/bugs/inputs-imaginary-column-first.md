# Real and imaginary parts of determinants were swapped if `imag` came first

State: partly fixed

**Found by** independent testing of the table reader, by a model.

**How it showed.** pandas' JSON and `det,im,re` gave an energy of -0.96 for 0.96. The same test found that a title such as `# CASCI ground state` barred complex coefficients.

**Cause.** The two numbers were taken by their places, and any "im" above the rows allowed the second. The first line that looked like a header decided, even above the real one.

**Fix.** The nearest line that names the parts gives their order. A remark in brackets names no column. At first, a phrase such as "imaginary and real parts of the
coefficients" was still read as real first. It may or may not give the order, so it is refused where the order matters. A second test added `imagpart,realpart`,
polar forms, and `# interleaved signs`, which was skipped as a comment. A third added such words in brackets, and "imaginary part after real part".

**Test.** `test_a_header_tells_the_real_part_from_the_imaginary` in `tests/formats/test_nothing_skipped.py`

Four rounds of tests each found further phrases, and two mends reopened earlier ones. Those left are in `test_any_phrase_that_puts_imaginary_parts_first_is_refused`, an expected failure.
