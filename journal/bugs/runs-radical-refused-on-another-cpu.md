# The same command for a radical or an atom was refused on another CPU

State: partly fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** Under other BLAS kernels, runs of OH, NO and the carbon atom were refused as mirror images. 0.4.0 went on with them.
Tilted CO, and two commands with [`--avas`](runs-avas-refused-on-another-cpu.md), were refused as another Hamiltonian, as by 0.4.0.

**Cause.** Rounding decides which orbital of a level Hartree-Fock fills, and our new comparison of orbitals took that for another active space.
It also decides the axes of a tilted molecule's π pairs. And the reference of an irrep kept AVAS's pairs from changing places.

**Fix.** If a geometry's mean field is not the stored one, its orbitals are turned or reflected by each symmetry of the atoms. An atom or a linear molecule is turned to the stored orbitals' principal axes. That is not done in a field, or for an irrep other than the totally symmetric one.
A command now takes every geometry to the stored signs and turns within a level, as it did with `--avas`.
Our first version tried the images for any mean field. It then took a user's choice of the other π orbital for the same problem, which an older test showed.
And it only exchanged x, y and z, which left tilted NO refused.

Independent testing of chemistry, by a model, then found CH4+ refused, whose images exchange equal atoms, and OH with `--occupied` or another multiplicity.
Our first mend for CH4+ gave the dipole of one of water's bonds for an active space on the other, and we undid it. It had taken a triplet's determinant for the mean field's filling, so that one mean field looked like two.
A molecule now keeps its mean field's filling apart from its target's. And no image exchanges atoms if AVAS or an irrep may have told them apart.
We began 11 cases under SkylakeX kernels and repeated them under Haswell's and Sandybridge's, with `solve` and `exact`. All kept their state's name, and had PySCF's dipole for their density.

Three refusals remain, and `resume` goes on with each. One is that exception for AVAS and irreps. Another is a mean field that is no image of the stored one:
rounding leads square H4 to pair its atoms along two sides, or to a solution with D2h symmetry. 0.4.0 refused that too. Another choice of solution would change the orbitals of stored runs.
Independent testing of the clients, by a model, found the third in tilted Li3. Hartree-Fock converges loosely along its Jahn-Teller mode, so two processors' orbitals differ by 1e-6, and are refused as a mirror image.
0.4.0 went on, with a dipole that moved by 4e-6. We have tried no fix.

**Test.** `test_a_radical_goes_on_where_rounding_fills_another_orbital_of_a_level` and the tests after it, in `tests/api/test_sameness.py`. Those of the three refusals are expected failures.
