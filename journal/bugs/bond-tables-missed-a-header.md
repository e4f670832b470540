# A file of bonds missed a commented header, and took a bond's type for its strength

State: fixed

**Found by** a model, which tested [the last fix](bond-tables-were-read-by-position.md). No release had it.

**How it showed.** Under `# J i j` and then a blank line or a rule, or under `# columns: J i j`, whole strengths were read as sites. A column `coupling_type` or `exchange_distance` was read as the strength.

**Cause.** Only the line just above the first bond could name the columns. And any name that contained a word for a strength was one.

**Fix.** Every comment above the first bond is tried. Only a symbol or a unit may follow such a word, and other names are refused.

**Test.** `test_a_file_of_bonds_as_people_save_it` and `test_a_table_in_doubt_is_refused` in `tests/api/test_bonds.py`.
