# A shell that two decimals had split was cut in silence

State: fixed

**Found by** independent testing of the known issues, by a model.

**How it showed.** Of 20 turned copies of methane (4,4) with two decimals, eight were taken, and their correlation energies differed by 4.0 mHa.
In the same test, Cirq's `Z(q(0))*Z(q(1))` beside an export of `q(0)` and a named qubit acted on the named one, and gave -0.46 for 0.46.

**Cause.** A shell was at most 2 mHa wide, and such rounding splits one by more. A list of Cirq's in which no line qubit had moved was not looked at again.

**Fix.** For positions with two decimals, `chemistry/rounded_symmetry.py` finds the operations that map the atoms to each other within that rounding. If one has an order above 2, the orbitals that they mix count as a shell, and its mixing is tested as before.
All of 40 turned copies are now refused for (4,4), and taken for (6,6). A wider window of energies was not tried, since it would join levels of different irreps.
An FCIDUMP has no positions, so a cut that was made in such a geometry still passes there.

An operator in Cirq's form is refused if one of its numbers is a named qubit's place in the file.

**Test.** `tests/chemistry/test_rounded_symmetry.py`, and `test_an_operator_of_cirq_does_not_act_on_a_named_qubit` in `tests/api/test_given_lists.py`.
