# An operator saved as a Python dictionary took 45 times its size in memory

State: fixed

**Found by** review of the promises about inputs, by a model.

**How it showed.** 670,000 terms in 38 MiB took 1.7 GiB, so a file within the limit of 512 MiB could take over 20 GiB.

**Cause.** One syntax tree was built for the whole file.

**Fix.** It is parsed in pieces of 64 KiB. The same text now takes 0.38 GiB, and 11 s instead of 17 (one run each).

**Test.** `tests/formats/test_whole_operators.py::test_a_long_literal_is_read_without_a_syntax_tree_of_the_whole`
