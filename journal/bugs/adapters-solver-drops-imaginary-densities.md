# `FciSolver` gave wrong density matrices for complex integrals

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** A Hubbard ring with a flux had the right energy, but its matrices lacked their imaginary parts. With `"exact"`, `make_rdm1s` was off by 0.37. Two-electron integrals that were not doubles ended in an error of PySCF.

**Cause.** Only real parts were kept, which suffices for real integrals. A complex CI matrix also reached a C routine of PySCF that reads doubles.

**Fix.** With complex integrals the matrices stay complex, and the spin density gets its imaginary part from further observables. Such a state is never handed out as an array. Integrals may have any type of number.

**Test.** `tests/adapters/test_direct_calls.py::test_complex_integrals_give_complex_density_matrices`
