# A commented header of bonds was ignored

State: fixed

**Found by** independent testing of the inputs, by a model.

**How it showed.** Under `# bond site neighbor`, each bond's number became a site, which gave -13.50 for -3.65.

**Cause.** A comment counted only if it had a known pair of names, and columns without a header were taken in order.

**Fix.** More pairs are known, but no list is complete. So unnamed columns are refused if two others also form a lattice, and either text above may name them or the first counts the rows. Comments between bonds are read too.

**Test.** `tests/formats/test_nothing_skipped.py::test_bonds_in_doubt`, `tests/formats/test_written_tables.py::test_bonds`
