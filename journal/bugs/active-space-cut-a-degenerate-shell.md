# An active space took an arbitrary part of a degenerate shell

State: fixed

**Found by** independent testing of the chemistry, by a model.

**How it showed.** Methane with `active_space=(4, 4)` changed its exact energy by several mHa when it was turned.

**Cause.** The space takes two of three orbitals in each of two shells, and rounding chose which.

**Fix.** [Such a cut is refused](../cut-shells.md) where qshard has found the orbitals and the choice matters.

**Test.** `tests/chemistry/test_degenerate_shells.py`
