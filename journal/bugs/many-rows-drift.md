# An evolution's means drifted with the number of its rows

State: fixed

**Found by** independent testing of [the fix for long evolutions](long-evolution-drifts.md), by a model.

**How it showed.** The mean of 1e4 X on three qubits was off by 1.1e-9 after 1,500 rows, and by 3e-11 if two rows covered the same time.

**Cause.** The series is added from large terms to small. A term just below half the last digit of the sum is lost whole, and with evenly spaced times it is lost in every row. Here that was the ninth, of 7e-17.

**Fix.** Each coefficient is added as two doubles, of which the second is near 2^-40. Both products lie far above the last digit, so their roundings have no bias, and together they hold the coefficient to about 1e-28.
Adding from small terms to large would need a further vector.

| Three Hamiltonians, 1,500 rows | First | Second | Third |
| --- | --- | --- | --- |
| Before | 1.1e-9 | 1.4e-9 | 1.2e-9 |
| Now | 7.6e-11 | 2.2e-10 | 1.2e-10 |

These are at the very end of the promised sizes, where [unbiased rounding shows too](evolution-rounds-at-its-limit.md).

**Cost.** One more multiplication for each amplitude and order, in a trip that is made anyway. Its time was not measured. Plans of format 7 keep their bits.

**Test.** `tests/api/test_long_evolution.py::test_terms_below_the_last_digit_count_in_each_of_many_rows`
