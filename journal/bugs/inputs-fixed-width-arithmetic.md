# `angle[n]`, `uint[n]` and `bit[n]` lost their width in `/` and `<<`

State: fixed

**Found by** independent testing of the input files, by a model.

**How it showed.** The specification's own examples gave other gates.

**Cause.** Values carried no width.

**Fix.** They carry it, and divide and shift as the specification says. Sums and products of integers stay exact, as after C's promotion, and those of `float[32]` stay in double precision until they are stored. A huge `bit[n]` in a sum is refused without a traceback.

**Test.** `tests/formats/test_qasm_classical.py::test_programs_give_the_gates_that_they_run`
