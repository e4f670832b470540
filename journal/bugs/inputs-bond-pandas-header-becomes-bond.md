# pandas' numbered header became a bond

State: partly fixed

**Found by** independent testing of the inputs, by a model.

**How it showed.** `0,1,2` above a hexagon became a bond of strength 2, which gave -2.648 for -2.346.

**Cause.** That header was known only beside pandas' index.

**Fix.** A first row `0,1,2` is refused unless all strengths are spelled `2` (without commas, any), and so is one that counts the sites and bonds. The header `0,1` of a table without strengths is still a bond. Most sound files begin with that very line, so it cannot be refused.

**Test.** `tests/formats/test_nothing_skipped.py::test_bonds_in_doubt`. `tests/formats/test_nothing_skipped.py::test_two_columns_under_the_numbers_that_pandas_gives_them` is expected to fail.
