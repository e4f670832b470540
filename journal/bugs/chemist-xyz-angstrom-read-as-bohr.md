# An XYZ file in ångström was read in bohr

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** The comment "R = 3.02 (bohr), coordinates in angstrom" shrank the molecule.

**Cause.** Any "in bohr" counted, and ångström was never looked for.

**Fix.** A unit of a number or of another quantity does not count. Two units for the positions are refused, as are two values of a variable
or a coupling. A column of nuclear charges is recognised beside forces too.

The patterns that read a unit from prose were [deleted later](../stated-not-guessed.md).

**Test.** `tests/chemistry/test_xyz_comments.py`
