# A loaded molecule followed later changes to its `Mole`

State: fixed

**Found by** review of the code, by a model.

**How it showed.** HeH+ was loaded along z, and its `Mole` then turned onto x. With optimised orbitals, dipole and gradient lay along x.

**Cause.** The molecule kept a shallow copy of the mean field, and read it only in `solve`.

**Fix.** The `Mole`, the one-electron terms and stored repulsions are copied on loading.
That first broke a CAS object whose own `get_hcore` needs its argument.

**Test.** `tests/api/test_whole_pyscf_objects.py::test_a_loaded_molecule_keeps_its_geometry_and_its_field`
