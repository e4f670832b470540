# The means of a long evolution drifted beyond 1e-10

State: fixed

**Found by** independent testing of the system's limits, by a model.

**How it showed.** Six spins in a field were evolved to the time 600 in 1,200 rows. The conserved energy was off by 1.8e-10, and every mean by the same share. Later on, the check of the norm would have called a sound state damaged.

**Cause.** Each stretch rounds alike, so its errors add up one way. There were four:

- The recurrence multiplies by half the spectrum's width and by its reciprocal. Their product misses 1 by up to 1e-16, at every order.
- Miller's recurrence gave the coefficients in doubles, from a rounded product of time and width.
- Nothing divided by the norm.
- The phase of H's constant was one rounded product, which loses digits as it grows.

**Fix.** Dividing by the norm alone would hide only the error that all eigenstates share. So a plan now takes a width whose reciprocal is a double to about 1e-19, out of 1,024 candidates within 0.1%.
Coefficients are computed with 40 digits from the exact time, the phase is reduced exactly, and each segment is normalised. Plans of format 7 keep their arithmetic, and so their bits.

| Six spins in a field of 13 | Energy, 0.5.0 | Now | Sum of X, 0.5.0 | Now |
| --- | --- | --- | --- | --- |
| 1,200 rows, 0.5 apart | 3.2e-11 | 2.5e-13 | 1.1e-11 | 4.5e-14 |
| 3,000 rows, 0.01 apart | 2.8e-12 | 3.9e-13 | 7.7e-13 | 9.4e-14 |
| 6 rows, 100 apart | 2.2e-11 | 4.1e-13 | 7.0e-12 | 8.9e-15 |

**Cost.** The series is cut at 1e-18 instead of 1e-16, which adds a few applications of H to each stretch. With a cut at 1e-19, these three took 1.1 to 1.2 times as long, in one run each on a crowded machine.

**Test.** `tests/api/test_long_evolution.py`
