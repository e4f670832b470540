# The same command for a radical or an atom was refused on another CPU

State: partly fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** Under other BLAS kernels, runs of OH, NO and the carbon atom were refused as mirror images. 0.4.0 went on with them.
Tilted CO, and two commands with [`--avas`](runs-avas-refused-on-another-cpu.md), were refused as another Hamiltonian, as by 0.4.0.

**Cause.** Rounding decides which orbital of a level Hartree-Fock fills, and our new comparison of orbitals took that for another active space.
It also decides the axes of a tilted molecule's π pairs. And the reference of an irrep kept AVAS's pairs from changing places.

**Fix.** If a geometry's mean field is not the stored one, its orbitals are turned or reflected to the stored ones' principal axes, if the atoms stay in place. That is not done in a field, for a chosen determinant or another multiplicity than the mean field's, or for an irrep other than the totally symmetric one.
A command now takes every geometry to the stored signs and turns within a level, as it did with `--avas`.
Our first version tried the images for any mean field. It then took a user's choice of the other π orbital for the same problem, which an older test showed.
And it only exchanged x, y and z, which left tilted NO refused.

Independent testing of chemistry, by a model, found that CH4+ is still refused, since its images exchange equal atoms. `resume` goes on with it.
We allowed such images, and undid that: the same testing then got the dipole of one of water's bonds for an active space on the other, which is worse than a refusal.
That also showed that we had taken a triplet's determinant for the mean field's filling.
A molecule with `--occupied` or another multiplicity no longer has that filling, so it is still refused too, as that testing showed for OH.

**Test.** `test_a_radical_goes_on_where_rounding_fills_another_orbital_of_a_level` and the tests after it, in `tests/api/test_sameness.py`. Those of the cation and of the chosen determinant are expected failures.
