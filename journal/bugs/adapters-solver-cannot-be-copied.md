# A CAS object with `FciSolver` could not be copied, and `FciSolver(mol)` crashed

State: fixed

**Found by** independent testing, by a model.

**How it showed.** Pickling ended in "cannot pickle RLock". A `Mole` as the first argument, as PySCF's solvers take it, was read as the ansatz.

**Cause.** The solver holds a `Connection`, with its locks. Its first parameter is the ansatz.

**Fix.** A copy of a `Connection` connects anew. A `Mole` in the first place is the molecule.

**Test.** `test_a_copy_of_a_cas_object_solves_by_itself` and `test_the_first_argument_may_be_the_molecule` in `tests/adapters/test_pyscf_interface.py`

**Independent attempt**, by a model. Copies and pickles of a solver and its CAS object, with and without ranks, and of the other adapters, held.
