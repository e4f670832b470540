# Tables with only one reading were refused

State: fixed

**Found by** a test that writes tables as NumPy, pandas, `csv`, `json` and `print` do.

**How it showed.** Determinants beside pandas' index, parameters under a title, and bonds as indented JSON were refused, each with a false cause.

**Cause.** The index passed for real parts, the title for values, and each number of the JSON for a row.

**Fix.** All three are read. An index of only 0 and 1 with no header may still be real parts, and stays.

**Test.** `tests/formats/test_written_tables.py`
