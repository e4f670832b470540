# A high-spin sector took many times the memory that `plan` and admission allowed

State: fixed

**Found by** independent testing of the ranks, by a model.

**How it showed.** With 12 electrons of one spin in 24 orbitals, one rank took 1,521 MiB where 44 were allowed.

**Cause.** The forecast capped a rank's scratch at a few vectors, but a panel has all its lanes for every string of a
side. Tables for each string, and the sums of density matrices, were not counted.

**Fix.** All three are counted, so what cannot fit is refused with the numbers. The memory itself is not reduced. With
11 electrons in 22 orbitals on one rank the peak is 739 MiB and `plan` gives 902. A first fix allowed every rank the
tables, and the panel that only one of them holds, which refused jobs that fit: 2,684 MiB for a peak of 1,058 on four
ranks, and 5,038 for 1,148 on eight. Both are now reserved once a machine, which gives 1,209 and 1,302.

**Test.** `tests/cluster/test_peak_memory.py::test_a_lopsided_sector_stays_within_what_is_reserved`
