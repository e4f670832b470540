# `NELEC=3,1` was read as 3, and positions in `a0` as ångström

State: fixed

**Found by** independent testing of the input files, by a model.

**How it showed.** Both gave another molecule without a word.

**Cause.** A count of an FCIDUMP was the first of its values, and the bohr radius was known only by name.

**Fix.** A count with several values is refused. `a0` means bohr where a unit stands. Alone it may be a name, and is refused.

The patterns that read a unit from prose were [deleted later](../stated-not-guessed.md).

**Test.** `tests/formats/test_two_readings.py::test_a_count_of_an_fcidump_has_one_value`,
`tests/chemistry/test_xyz_comments.py`
