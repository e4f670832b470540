# A multigrid Kohn-Sham cell lost a part of its nuclei's potential

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** Its energies were 1.56 hartree too high.

**Cause.** With multigrid, `get_hcore` leaves the long-range pseudopotential to the Coulomb term.

**Fix.** The terms come from a copy without that integrator. An `exxdiv` that is no Hamiltonian is refused at the Gamma point too.

**Test.** `tests/chemistry/test_kohn_sham_cells.py::test_multigrid_leaves_the_nuclei_whole`
