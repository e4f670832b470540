# Reading a state took memory that nothing counted, and `--largest` grew with the square of the ranks

State: fixed

**Found by** independent testing of the ranks, by a model.

**How it showed.** Marginals of 20 qubits took 2,448 MiB on 16 ranks, where `plan` said 608.

**Cause.** Every rank gathered every rank's candidates, or reduced a whole table in copies, and admission knew no
queries.

**Fix.** Answers go to rank 0 along a tree, shortened at each level, and tables are summed a piece at a time. Admission
adds what remains to each rank and machine, and kept ranks are started again if their room is too small for a request.
`plan` knows no queries, so the capacity page gives the figures.

**Test.** `tests/rank/test_collecting.py`,
`tests/cluster/test_peak_memory.py::test_reading_stays_within_what_is_reserved`
