# The same command with `--avas` is refused on another CPU

State: fixed

**Found by** independent testing of the comparison of runs, by a model.

**How it showed.** Under other BLAS kernels, water's AVAS orbitals get other signs, and the run is refused as another Hamiltonian. So is N2 at 3 Å,
whose Hartree-Fock solution breaks its symmetry in another way. `resume` goes on.

**Cause.** AVAS's orbitals keep the signs and the degenerate mixing that LAPACK gives them.

**Fix.** A command takes its molecule to the stored orbitals, if they differ from its own only by signs and by turns within a level. Fixing the signs for all
would have refused every stored AVAS run on its own machine.
A first version kept each orbital's irrep in its place. Independent testing under other BLAS kernels showed that π pairs also change places, so the labels now follow them.

Two refusals stay, and are right. A Python caller holds its molecule's integrals, which would not fit density matrices in the stored orbitals. And a mean field that broke its symmetry
in another way gives another Hamiltonian.

**Test.** `test_a_command_with_avas_goes_on_on_another_processor` in `tests/api/test_sameness.py`
