# The huge pages of many small vectors were not counted

State: fixed

**Found by** independent testing under limits of memory, by a model.

**How it showed.** A search of 40 states took 2,960 MiB of the 2,540 that were reserved.

**Cause.** Each vector takes whole huge pages, and the forecast counted its doubles.

**Fix.** The forecast rounds each vector of 1 MiB or more up to huge pages.

**Test.** `tests/cluster/test_peak_memory.py::test_the_huge_pages_of_many_vectors_stay_within_what_is_reserved`
