# `solve` refused an earlier release's run of PySCF's open-shell FCIDUMP

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** The same command exited 2 for BeH, although the state was unchanged. No release had this bug.

**Cause.** The run's recipe has the irrep of ISYM=1, which now chooses nothing.

**Fix.** That recipe is accepted for runs of earlier releases. Their exact energy is checked again, so a run of the wrong state is no longer
converged.

**Test.** `tests/chemistry/test_wanted_state.py::test_a_run_that_took_the_constant_isym_for_a_wish_goes_on`
