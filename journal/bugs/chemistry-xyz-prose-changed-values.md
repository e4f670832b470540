# Prose in an XYZ comment changed the unit or the charge

State: fixed

**Found by** independent testing of release 0.3.0, by a model.

**How it showed.** "converted from coord (bohr)" halved every bond, "formal charge +2 on Be" made a dication, and `spin=3` gave the singlet.

**Cause.** Patterns guessed what a sentence meant.

**Fix.** [Keys and options give values, and prose can only get a file refused](../stated-not-guessed.md).

**Test.** `tests/chemistry/test_xyz_comments.py`
