# An FCIDUMP with an integral below 1e-99 was refused

State: fixed

**Found by** a model, which wrote files as Fortran programs do.

**How it showed.** `0.1234567890123456-101` was "not a number".

**Cause.** Fortran's E and ES formats drop the letter to make room for a third digit.

**Fix.** All readers of numbers put it back, after one digit and two or more decimals, and before -100 to -399. A shorter `0.5-100` may be meant as a difference.

**Independent attempt.** A model found that `0.12-101` was still refused, as were positions such as `1.2e-001`, and that the difference `75.125-100` was read as 0.

**Test.** `tests/formats/test_fcidump.py::test_fortran_leaves_the_e_out_of_an_exponent_with_three_digits`
