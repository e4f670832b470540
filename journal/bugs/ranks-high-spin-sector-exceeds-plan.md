# A high-spin sector took many times the memory that `plan` and admission allowed

State: fixed

**Found by** independent testing of the ranks, by a model.

**How it showed.** With 12 electrons of one spin in 24 orbitals, one rank took 1,521 MiB where 44 were allowed.

**Cause.** The forecast capped a rank's scratch at a few vectors, but a panel has all its lanes for every string of a
side. Tables for each string, and the sums of density matrices, were not counted.

**Fix.** All three are counted, so what cannot fit is refused with the numbers. The memory itself is not reduced. With
11 electrons in 22 orbitals on one rank the peak is 739 MiB and `plan` gives 902. On four ranks it gives 2,683 for
1,042, since every rank is allowed the panel that only one of them holds.

**Test.** `tests/cluster/test_peak_memory.py::test_a_lopsided_sector_stays_within_what_is_reserved`
