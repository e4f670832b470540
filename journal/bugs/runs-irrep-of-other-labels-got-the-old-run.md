# An FCIDUMP with other `ORBSYM` got the run of the old labels

State: fixed

**Found by** repeating every run of 31 related targets with every other, by a model.

**How it showed.** With the same integrals and `ISYM`, CH2 got -38.3322 for -37.9994 from `solve` and `exact`.

**Cause.** A recipe has the irrep's number, and every file's group has one name.

**Fix.** The run's reference must be of the new target. That does not show a wider target, so `solve` also notes the parities that its target fixes.
Runs of 0.4.0 lack them, so their FCIDUMP's target is surveyed again. A run that expects an energy over 1.6 mHa above all that a new run could expect is refused.
We had thought that a survey could not tell, since 0.4.0 may keep its reference's symmetry in a large space. But it did so only for a level that may be the lowest, and such a level still passes.

**Test.** `test_an_irrep_of_other_labels_is_another_state` and `test_an_older_run_is_refused_for_a_wider_irrep_of_the_same_number` in `tests/api/test_sameness.py`.
