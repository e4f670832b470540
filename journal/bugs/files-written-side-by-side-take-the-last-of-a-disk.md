# Files that were written side by side could take the last of a disk

State: fixed

**Found by** an independent attempt to break the [second homes](../two-homes.md), by a model that read the code.

**How it showed.** A position or a copy must leave 5% of its disk, up to 1 GiB, for the ledger. Each file looked only before its first byte, so all ranks of a machine counted the same free room, and together they could fill it.

**Fix.** A file looks before each piece whether its rest still fits.

**Test.** `tests/cluster/test_file_copier.py::test_files_that_are_written_side_by_side_leave_the_last_of_a_disk`
