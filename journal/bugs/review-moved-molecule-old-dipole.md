# A molecule that was turned or moved got the dipole of its old place

State: fixed

**Found by** a review of the code, by a model.

**How it showed.** LiH along x had the dipole of LiH along z.

**Cause.** No rigid motion changes the Pauli terms. `solve` mended only its own return value, and not what `analyze` reads later.

**Fix.** Other positions of the atoms are refused.

**Test.** `tests/api/test_changed_inputs.py`
