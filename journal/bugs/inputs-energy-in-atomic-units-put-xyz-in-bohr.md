# The XYZ comment `E = -7.88 (a.u.)` put the positions in bohr

State: fixed

**Found by** a differential run of the released readers, by a model.

**How it showed.** A file in ångström was shrunk by 0.529, in silence. No release had this bug.

**Cause.** [An energy or a time is no length](inputs-sound-files-refused.md), so it was cut out of the comment. That left `(a.u.)` alone,
which as a whole comment means bohr.

**Fix.** A word stays in its place.

The patterns that read a unit from prose were [deleted later](../stated-not-guessed.md).

**Test.** `tests/chemistry/test_xyz_comments.py`
