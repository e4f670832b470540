# A wrong exact energy of an earlier release came back with `--exact`

State: fixed

**Found by** independent testing of upgrades, by a model.

**How it showed.** A run of 0.3.0 reported 1.2 for 0.29, so checking it seemed to confirm it.

**Cause.** Any stored full CI was trusted, if its run had a flag that 0.3.0 already set.

**Fix.** The notice has a new name, and all earlier ones are passed over. The selected CI's evidence is also computed afresh.

**Test.** `tests/chemistry/test_wanted_state.py::test_an_exact_energy_that_an_earlier_release_stored_is_computed_again`
