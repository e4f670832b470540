# The test for a saddle of orbitals holds the client for minutes (K239)

State: open

**Found by** independent testing of the known bugs, by a model.

**How it showed.** For N2 (14,14) from a mean field without symmetry, no run had begun after 150 processor seconds.

**Cause.** `natural_order` relaxes up to 32 exchanges up to 8 times each, with a selected CI on one thread. Nothing of that is saved.

**Fix.** None was tried yet. Screen the exchanges cheaply, and bound the whole by counted work.

**Test.** `tests/open/test_chemistry.py::test_the_client_makes_few_selected_cis_before_a_run_begins` is expected to fail. It counts the selected CIs of a small space, 36 against a limit of 20, as a stand-in for that time.
