# The idle spare was a machine that held the run's saved vectors

State: fixed

**Found by** independent testing of a cluster under load, by a model. It is our regression: release 0.4.0 kept no whole machine idle.

**How it showed.** A search had saved its vectors on three machines of one slot. One of three slots joined, and `resume --spares 1` with four ranks left one of the three idle. The search called a shard missing, and repeated all its steps, with the same bits.

**Cause.** Spares are the least preferred machines that the ranks can do without. The large one was needed, so the choice went on to those with the files.

**Fix.** If every machine with the run's files can have a rank, none of them is kept as a spare. The run may then have no idle machine.

**Test.** `tests/cluster/test_seating.py::test_a_machine_with_files_that_are_of_use_is_not_kept_as_a_spare`
