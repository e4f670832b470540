# `exact` answered for the old operator after small terms were added

State: fixed

**Found by** independent testing of `exact`, by a model.

**How it showed.** An Ising chain with a new field of 5e-8 on each site kept <Z0> = 0 for 0.995.

**Cause.** Each term could differ by 1e-7, an allowance for PySCF's rounding that files and lattices got too.

**Fix.** All differences together may be 1e-10. See [the same bug in `solve`](known-K123-finite-difference-is-zero.md) for the one exception.

**Test.** `test_many_tiny_terms_make_another_operator` in `tests/api/test_sameness.py`
