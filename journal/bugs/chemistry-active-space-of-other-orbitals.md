# The active space of an FCIDUMP in Kohn-Sham or natural orbitals was not its writer's

State: fixed

**Found by** review of the chemistry inputs, by a model.

**How it showed.** `--active-space` took other orbitals than PySCF's CASCI does: 33 mHa higher for N2 (6, 6) in natural orbitals.

**Cause.** Orbitals were always ranked by the diagonal of Hartree-Fock's Fock matrix, which ranks only its own orbitals.

**Fix.** Where that matrix is not diagonal, the given order holds. A file that is sorted by irrep has lost it, so there the Fock energies
stay, with a warning that lists the orbitals, or a refusal where they contradict the order within an irrep. Of 520 active spaces of PySCF's files, 516 are CASCI's own, one is another with that warning, and three of an unconverged field are refused. A first version took Molpro's ROHF orbitals for such others, since they diagonalise one spin's matrix. Orbital energies in the file are
still not used.

**Test.** `tests/chemistry/test_orbital_order.py`
