# A collapsed CCSD(T) condemned a good state

State: fixed

**Found by** independent testing of release 0.3.0, by a model.

**How it showed.** N2 at 2 Å, 0.3 mHa from full CI, had an `error` of 86 mHa.

**Cause.** Any CCSD that converged was trusted.

**Fix.** [CCSD(T) counts only where it is valid](../valid-yardsticks.md).

**Test.** `tests/chemistry/test_yardsticks.py`
