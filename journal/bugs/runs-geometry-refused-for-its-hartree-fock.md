# The same command was refused where Hartree-Fock ended otherwise

State: fixed

**Found by** independent testing of runs, by a model.

**How it showed.** On another kind of processor, `solve` of Li3 or of square H4 called its own run "another molecule".

**Cause.** Two Hartree-Fock solutions were matched to 1e-7. They can converge more loosely, or be different solutions.

**Fix.** The run notes what was asked, and [the integrals are computed in its own orbitals](../stored-orbitals.md).

**Independent attempt** (by a model). Six solves, five of them with optimised orbitals and three with an irrep, went on under another BLAS kernel, and from 0.4.1. A molecule with this note could not be encoded, which is mended.

**Test.** `tests/api/test_stored_orbitals.py`, `tests/api/test_sameness.py::test_a_square_goes_on_where_hartree_fock_ends_in_another_solution`
