# Titles above bonds were refused

State: fixed

**Found by** independent testing of the inputs, by a model.

**How it showed.** `Dimerised ring` and `Ring of 4 sites` were refused, though the manual says that titles are skipped.

**Cause.** The last line of text was the header, and any line with a number was a bond.

**Fix.** A header names two sites, or has a word for each column and none that only titles have. A title may hold single numbers.

**Test.** `tests/formats/test_nothing_skipped.py::test_titles_above_bonds`
