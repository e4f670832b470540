# Tables with one reading were refused

State: fixed

**Found by** a seeded test that writes tables as pandas, NumPy, `csv`, `json` and `print` do.

**How it showed.** A printed Series, pandas' JSON, a dictionary of bonds and a list of pairs were refused. Each reader took other forms. The index 0 of a single determinant became its real part.

**Cause.** The readers of bonds, parameters and determinants each split lines, and guessed at titles, indices and numbered headers, in their own way.

**Fix.** All three use `formats/tables.py`, which makes each line a row or a text. `table_labels.py` recognises an index, and `table_literals.py` the layouts of dictionaries. A reader says only what may be one of its rows, and whether it has room for a first row or column that may be numbering. A lone determinant after a 0 that no header explains is refused.
We had hoped for one test of titles too, but two adjacent numbers make a bond, and are harmless in a title above determinants.

We compared the old and new readers on generated files, and on 15,000 randomly damaged ones. That showed that Python joins the strings of NumPy's `['220' '0.9']`, and that the keys `0` and `1` of JSON records became a bond. Both were mended before the change was committed.

**Test.** `tests/formats/test_written_tables.py`, `tests/formats/test_nothing_skipped.py::test_a_first_row_that_belongs_to_the_others_is_a_bond`
