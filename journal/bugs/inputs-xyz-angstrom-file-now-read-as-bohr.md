# An XYZ file in ångström was read in bohr if its comment gave another length in bohr

State: fixed

**Found by** independent testing of the changes to the inputs, by a model.

**How it showed.** A chain of six atoms with `vacuum 5 bohr` had a nuclear repulsion of 8.70 for 4.60. 4f6ec22 read it rightly.

**Cause.** Our guess took any length in bohr that matched any distance for the unit, and `a0` anywhere for bohr.

**Fix.** A match shows bohr only for two atoms. Otherwise it is refused, unless the comment names ångström, and so is `(a0)` beside a number. 4f6ec22 read some of those rightly, but they have two readings.

**Test.** `tests/formats/test_two_readings.py::test_another_length_does_not_put_a_chain_in_bohr`
