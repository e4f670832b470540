# A killed `open_run` of a molecule could never go on

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** PySCF on four threads changes the integrals' last digits each time. The unchanged program was refused, with and without replay, and `resume` does not apply to such a run.

**Cause.** The run demanded the very bytes of its problem.

**Fix.** A call takes the run's stored Hamiltonian if the sizes of the differences add up to at most 1e-10, times what a loss's weights or an evolution's time can make of them. `train`, `evolve` and spectra do so for molecules too.

Between runs of PySCF on four threads that sum was 1e-13 to 4e-13 for water in (4,4), 8e-11 in (10,13), and 1e-11 to 2e-11 for a distorted water in (8,19).
But in one of two repeats of the symmetric water in (10,13), and in both of nitrogen in (10,16), it was 23 to 66, as when orbitals change sign or turn within a level.
That is another operator, for which the stored answers are wrong, so it is still refused. Such a program must keep its molecule, as in an FCIDUMP file.

**Test.** `test_a_molecule_s_last_digits_refuse_no_call_but_a_change_of_the_result_does` and `test_a_weight_narrows_what_counts_as_rounding` in `tests/api/test_stored_questions.py`.
