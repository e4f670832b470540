# A key in a sentence of an XYZ comment was obeyed, unless a listed word stood near it

State: fixed

**Found by** a model, which looked for guesses from a title's words.

**How it showed.** "the file that I began with has units=bohr" gave positions in bohr.

**Cause.** Lists of words ("previously", "formal") told a sentence about something else, and no such list is whole.

**Fix.** `chemistry/xyz_names.py` lists what may stand in a key's clause: the molecule's formula, a chemical name by its stem and ending, labels, and some plain words.
Beside any other word the key is not read, so the geometry is refused until a comma or an option settles it. That costs a comma after a trivial name such as "caffeine".

Reading keys only in a comment without any other word would end the kind, but would refuse "hydroxide charge=-1", which is common and has one reading.
The name of a part or of another molecule, as in "ammonium charge=1" above glycine, has the same form. So a name or formula must count the file's atoms, but for the protons of its charge.
`chemistry/formulas.py` knows about 100 names, and any other needs a comma. A key that commas set off is obeyed wherever it stands.

**Independent attempt.** The first fix kept the lists, and added a limit of three words. A model then got "ignore units=bohr", "ligands charge=-2" and
"TODO try charge=1 mult=2" obeyed, and replaced both by the present list.
A later attempt, by a model, found that counting atoms refused "protonated water dimer", and took "SCF" for a formula, while "nh4" and "NH4+.xyz" passed as labels. All are mended.

**Test.** `tests/chemistry/test_xyz_comments.py`
