# `exact` refused the operators of OpenFermion and ffsim

State: fixed

**Found by** independent testing, by a model.

**How it showed.** A `FermionOperator` was "not a molecule". A `MolecularHamiltonian` with `electrons=` was asked for `electrons=`.

**Cause.** Every object of those two libraries counted as a molecule, and was loaded without the electrons.

**Fix.** Operators are read as operators, and Hamiltonians get the electrons. Passing them on was not enough: a molecule is searched for its lowest spin, while `electrons=` promises the lowest states of any.

**Test.** `tests/api/test_exact_of_foreign_operators.py`

**Independent attempt**, by a model. It found no wrong value. `solve` asked for an `electrons=` that it does not take, and a `QubitOperator` was told to be a molecule. Both messages now name the call that helps.
