# One lost page makes all of a spectrum unreadable

State: open

**Found by** independent testing of the clients, by a model.

**How it showed.** With both copies of one page of rows damaged, `read_spectrum` gives none of the operators.

**Cause.** A recurrence needs all its earlier rows, and a lost row may have replaced some. So the reader cannot tell which recurrences are whole. [Evolutions keep their other rows](clients-lost-page-hides-a-whole-evolution.md).

**Fix.** None was tried yet. Give the recurrences that begin after the last gap, and compute the others again.

**Test.** `tests/open/test_store.py::test_a_lost_page_leaves_a_spectrum_its_other_operators` is expected to fail.
