# An active space took an arbitrary part of a degenerate shell

State: fixed

**Found by** independent testing of the chemistry, by a model.

**How it showed.** Methane with `active_space=(4, 4)` changed its exact energy by several mHa when it was turned.

**Cause.** The space takes two of three orbitals in each of two shells, and rounding chose which.

**Fix.** [Such a cut is refused](../cut-shells.md) where the choice matters, unless the caller lists its own orbitals.

**Independent attempt** (by a model). Geometries held, with three or more decimals. A solved mean field only warned, and an FCIDUMP, a loaded `Molecule`, spinors and k-points were cut in silence. They are refused now.

**Test.** `tests/chemistry/test_degenerate_shells.py`
