# A key in a sentence of an XYZ comment was obeyed, unless a listed word stood near it

State: fixed

**Found by** a model, which looked for guesses from a title's words.

**How it showed.** "the file that I began with has units=bohr" gave positions in bohr.

**Cause.** Lists of words ("previously", "formal") told a sentence about something else, and no such list is whole.

**Fix.** A key beside more than three other words is not read, whatever they are, so the geometry is refused until an option states the value.
A charge next to a multiplicity still counts there, since only a whole molecule has both.

Reading keys only in a comment without any other word would end the kind, but would refuse "hydroxide charge=-1", which is common and has one reading.
A short qualifier that no list has, as in "ammonium charge=1" above glycine, has the same form, and is still obeyed.

**Test.** `tests/chemistry/test_xyz_comments.py::test_prose_of_a_unit_needs_the_unit_stated`
