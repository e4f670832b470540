# An XYZ file in ångström was read in bohr

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** The comment "R = 3.02 (bohr), coordinates in angstrom" shrank the molecule.

**Cause.** Any "in bohr" counted, and ångström was never looked for.

**Fix.** A unit of a number or of another quantity does not count. Two units for the positions are refused, as are two values of a variable
or a coupling. A column of nuclear charges is recognised beside forces too.

**Test.** `tests/formats/test_two_readings.py::test_a_unit_counts_only_if_it_is_that_of_the_positions`,
`tests/formats/test_two_readings.py::test_two_units_are_refused`
