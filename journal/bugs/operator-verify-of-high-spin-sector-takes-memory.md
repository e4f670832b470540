# `verify` of a sector with one spin took ten times a shard's size in memory

State: partly fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** With 12 + 0 electrons on 50 qubits, checking a file of 40 MiB took 415 MiB and 10 to 19 s.

**Cause.** Such a shard has a row for each amplitude. The check of its digest made several arrays with an item for each row, and
read each row by itself.

**Fix.** It takes a grid in parts, and reads adjacent rows together. The same check now takes 340 MiB and 1 s. The rest is in
`SectorFormat.grids`, which lists all rows of a matrix at once. Steps use that too, and it is unchanged.

**Test.** `tests/storage/test_shard_files.py::test_a_digest_copies_no_whole_row_or_column`.
`test_verifying_a_sector_with_one_spin_takes_less_than_three_times_its_size` is an expected failure.
