# A `get_hcore` without arguments, and an XYZ comment with an origin, were refused

State: fixed

**Found by** independent testing of the clients against release 0.4.0, by a model. Neither was released.

**How it showed.** `get_hcore = lambda: h` ended in a TypeError. Water with `origin="0.5 0.5 1.0"`, `moments_of_inertia` or `nuclear_charges` in its comment
needed `--charge` or `--spin`.

**Cause.** The check for a mean field's own terms passed the molecule. And any list with a number for each atom may hold charges or moments.

**Fix.** The molecule is passed only if the function takes it, and those three names are known.

**Test.** `test_a_core_hamiltonian_may_take_no_argument` in `tests/chemistry/test_refused_sources.py`, and
`test_three_other_numbers_are_no_charges_of_three_atoms` in `tests/formats/test_nothing_skipped.py`
