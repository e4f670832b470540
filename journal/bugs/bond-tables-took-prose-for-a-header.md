# A file of bonds took prose for a header, and ignored a header above printed bonds

State: fixed

**Found by** a model, which tested [the last fix](bond-tables-missed-a-header.md). No release had it.

**How it showed.** Under `# Extended Hubbard model: t U V`, the line `0 1 2` became the bond 1-2 with the strength 0. Under `# J | i | j`, or `J i j` above `(2, 0, 1)`, a whole strength was still read as a site.

**Cause.** Any three words after a colon could name the columns, and any other comment was skipped. Bonds in brackets never used the header.

**Fix.** A comment moves the sites only if it has nothing but the names, and perhaps a label such as `Columns:`. If another comment mentions names in another order, and every line fits that order, the file is refused. Bonds in brackets follow the header.

**Test.** `test_a_file_of_bonds_as_people_save_it` and `test_a_table_in_doubt_is_refused` in `tests/api/test_bonds.py`.
