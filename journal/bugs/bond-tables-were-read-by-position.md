# A table of bonds with a gap or other columns was misread in silence

State: fixed

**Found by** a model, with files of bonds as spreadsheets and pandas save them. No release had it.

**How it showed.** An empty strength read as 1, and so did a whole empty column. With tabs, a missing site moved the strength into its place.
Under the headers `bond,i,j` and `J,i,j` the first column became a site, and under `i,j,distance` a distance became a coupling. A line that began with `#REF!` was dropped as a comment.

**Cause.** Each line was read alone, with any separators, and the header was skipped unread.

**Fix.** A file has one separator and one set of columns. Either every bond has a strength or none has, except in Python's brackets, which show that a row is whole.
A header's names choose the columns, and a name that could mean a strength but does not say so is refused.

**Test.** `test_a_table_in_doubt_is_refused` and `test_a_column_that_counts_the_bonds_is_no_site` in `tests/api/test_bonds.py`.
