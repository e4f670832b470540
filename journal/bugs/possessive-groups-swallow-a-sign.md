# Before Python 3.11.5, a formula could be read as another operator

State: fixed

**Found by** running the tests on Debian 12's Python, 3.11.2.

**How it showed.** `X1 * 1.5` was refused. Trying its neighbours showed wrong values with no message: `2 X1 * -3` was read as 2 X1 − 3, and `X0 * -Z1` as X0 − Z1.

**Cause.** In those versions of `re`, a group with a possessive quantifier keeps what a failed repetition has consumed. Here that was the `*`. Release 0.3.0 has the same pattern.

**Fix.** All seven such groups in the readers are now atomic groups, which mean the same and work there.

**Test.** `test_no_group_has_a_possessive_quantifier`, and `test_forms_of_one_operator` on such a Python
