# The same command was refused where Hartree-Fock ended otherwise

State: fixed

**Found by** independent testing of runs, by a model.

**How it showed.** On another kind of processor, `solve` of Li3 or of square H4 called its own run "another molecule".

**Cause.** Two Hartree-Fock solutions were matched to 1e-7. They can converge more loosely, or be different solutions.

**Fix.** The run notes what was asked, and [the integrals are computed in its own orbitals](../stored-orbitals.md).

**Test.** `tests/api/test_stored_orbitals.py`, `tests/api/test_sameness.py::test_a_square_goes_on_where_hartree_fock_ends_in_another_solution`
