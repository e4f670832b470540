# `verify` of a sector with one spin took ten times a shard's size in memory

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** With 12 + 0 electrons on 50 qubits, checking a file of 40 MiB took 415 MiB and 10 to 19 s.

**Cause.** Such a shard has a row for each amplitude. The check of its digest made several arrays with an item for each row, and
read each row by itself.

**Fix.** It asks for grids of at most 32,768 rows, and reads adjacent rows together. The same check now takes 160 MiB and 2 s, and its largest array is
the list of strings. A first fix split the grids only after they had been listed, and left 340 MiB. Steps ask for whole grids, as before.

**Test.** `tests/storage/test_shard_files.py::test_verifying_a_sector_with_one_spin_takes_less_than_three_times_its_size`
and `test_a_digest_copies_no_whole_row_or_column`.
