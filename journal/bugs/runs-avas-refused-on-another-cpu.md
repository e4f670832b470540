# The same command with `--avas` is refused on another CPU

State: open

**Found by** independent testing of the comparison of runs, by a model.

**How it showed.** Under other BLAS kernels, water's AVAS orbitals get other signs, and the run is refused as another Hamiltonian. So is N2 at 3 Å,
whose Hartree-Fock solution breaks its symmetry in another way. `resume` goes on.

**Cause.** AVAS's orbitals keep the signs and the degenerate mixing that LAPACK gives them.

**Fix.** None yet. Fixing the signs would refuse every stored AVAS run on its own machine. The molecule should be taken to the stored orbitals
instead, where qshard has chosen them.

**Test.** `test_avas_orbitals_that_came_out_with_other_signs_go_on` in `tests/api/test_sameness.py`, an expected failure
