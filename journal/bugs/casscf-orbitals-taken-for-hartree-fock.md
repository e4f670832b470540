# CASSCF's orbitals were sorted as Hartree-Fock's

State: fixed

**Found by** review of the known limits, by a model.

**How it showed.** In STO-3G, `--active-space` took other orbitals than CASSCF had, and water was 11 mHa too high.

**Cause.** A nearly diagonal Fock matrix was put down to density fitting.

**Fix.** If the given order is possible too, and chooses another space, `--orbitals` is required. We first exempted a Fock matrix that is diagonal to 1e-4, but `sort_mo` leaves it exactly diagonal. Such a file is now ranked by energy only if its filled orbitals are not first, or if a sort by irrep explains its whole order and shows outside the space. That also refused Molpro's files of LiH and H2, whose filled orbitals come first by chance, so a rising `ORBSYM` in a header that is not PySCF's counts as a sort.

The find's second script ends before it calls qshard where PySCF's default CASSCF of N2 does not converge, as on our machine. Its case is a test that compares with the CASCI in whatever orbitals come out.

**Test.** `tests/chemistry/test_orbital_order.py::test_nearly_canonical_orbitals_of_casscf_are_not_sorted`, `tests/chemistry/test_orbital_order.py::test_canonical_orbitals_that_a_writer_chose_are_not_sorted`, `tests/chemistry/test_orbital_order.py::test_a_default_casscf_without_symmetry_gives_its_own_space_or_asks_for_it`
