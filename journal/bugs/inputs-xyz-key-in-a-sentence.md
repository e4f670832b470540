# A key in a sentence of an XYZ comment was obeyed, unless a listed word stood near it

State: fixed

**Found by** a model, which looked for guesses from a title's words.

**How it showed.** "the file that I began with has units=bohr" gave positions in bohr.

**Cause.** Lists of words ("previously", "formal") told a sentence about something else, and no such list is whole.

**Fix.** `chemistry/xyz_names.py` lists what may stand in a key's clause: the molecule's formula, a chemical name by its stem and ending, labels, and some plain words.
Beside any other word the key is not read, so the geometry is refused until a comma or an option settles it. That costs a comma after a trivial name such as "caffeine".

Reading keys only in a comment without any other word would end the kind, but would refuse "hydroxide charge=-1", which is common and has one reading.
The chemical name of a part, as in "ammonium charge=1" above glycine, has the same form, and is still obeyed. So is a key that commas set off within a sentence.

**Independent attempt.** The first fix kept the lists, and added a limit of three words. A model then got "ignore units=bohr", "ligands charge=-2" and
"TODO try charge=1 mult=2" obeyed, and replaced both by the present list.

**Test.** `tests/chemistry/test_xyz_comments.py`
