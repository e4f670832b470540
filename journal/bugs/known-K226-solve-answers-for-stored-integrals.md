# A repeated `solve` answered for the stored integrals

State: fixed

**Found by** the release's own list of known issues, and independent testing of that list by a model.

**How it showed.** A mean field's orbitals were turned by 3e-8, and the same `solve` was given the new molecule. It warned, and returned an energy 5.8e-10 from that of its state for this molecule.

**Cause.** `solve` allowed any molecule a change of 1e-7 in each term, and one from a geometry 1e-4. But a program that holds the molecule may combine its integrals with the run's results.

**Fix.** `solve` and `exact` refuse a held molecule whose terms differ by more than 1e-10 in sum, and name `resume`. A geometry that qshard loads itself still goes on in the run's orbitals.
The sum is only a bound, so some calls are now refused whose results would have been right. Four tests had asked for the allowance, and now ask for the refusal.

**Test.** `test_held_orbitals_go_on_only_if_their_rounding_changes_no_result` and `test_a_held_geometry_gets_no_answer_for_other_integrals` in `tests/api/test_sameness.py`.
