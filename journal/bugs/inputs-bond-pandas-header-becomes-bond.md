# pandas' numbered header became a bond

State: partly fixed

**Found by** independent testing of the inputs, by a model.

**How it showed.** `0,1,2` above a hexagon became a bond of strength 2, which gave -2.648 for -2.346.

**Cause.** That header was known only beside pandas' index.

**Fix.** `formats/bond_first_row.py` holds the other readings of a first row.

| First row | Reading |
| --- | --- |
| `0,1` or `0,1,2` in a CSV file, and the bond 0-1 comes again | pandas' header |
| `0,1,2` | Refused, unless pandas would have spelled the strengths otherwise, or the row evidently belongs to their chain or ring |
| `0,1` | Refused if it breaks a pattern of the others: equally many bonds at each site, two sublattices, or one walk |
| The numbers of sites and bonds | Refused, unless it begins a descending chain. Our first rule refused those chains too |

No complete fix exists for `0,1`. pandas' file for the chain 0-2, 1-2 has the same bytes as `csv`'s for a triangle, and most sound files begin with that line. We weighed refusing it whenever the rest is connected, which would refuse every plain ring and grid.
With spaces and whole strengths among which 2 recurs, `0 1 2` stays a bond for the same reason.

**Test.** `tests/formats/test_nothing_skipped.py::test_bonds_in_doubt`. `tests/formats/test_nothing_skipped.py::test_two_columns_under_the_numbers_that_pandas_gives_them` is expected to fail.
