# Many small ranks that talk by TCP took up to 20% more memory than was reserved

State: fixed

**Found by** independent testing of the ranks, by a model.

**How it showed.** 64 ranks of 12 orbitals on one machine took 1,387 MiB, where `plan` and admission allowed 1,151.

**Cause.** A small rank was allowed 12 MiB however many peers it had, and took 19.

**Fix.** It gets 128 KiB more for each rank of the job beyond 8, up to 7 MiB. More than 64 ranks were not measured.

**Test.** `tests/cluster/test_peak_memory.py::test_many_small_ranks_over_tcp_stay_within_what_is_reserved`
