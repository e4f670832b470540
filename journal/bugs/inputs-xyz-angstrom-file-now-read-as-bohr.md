# An XYZ file in ångström was read in bohr if its comment gave another length in bohr

State: fixed

**Found by** independent testing of the changes to the inputs, by a model.

**How it showed.** A chain of six atoms with `vacuum 5 bohr` had a nuclear repulsion of 8.70 for 4.60. 4f6ec22 read it rightly.

**Cause.** Our guess took any length in bohr that matched any distance for the unit, and `a0` anywhere for bohr.

**Fix.** A match shows bohr only for two atoms. Otherwise it is refused, unless the comment names ångström, and so is `(a0)` beside a number. 4f6ec22 read some of those rightly, but they have two readings.

The patterns that read a unit from prose were [deleted later](../stated-not-guessed.md).

**Test.** `tests/chemistry/test_xyz_comments.py`
