# A linear molecule's Δ state was given for Σ⁺

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** `--multiplicity 1 --irrep A1` of PH, NF and SO gave Δ as converged and exact.

**Cause.** Hartree-Fock of a π² shell fell back to C2v, whose A1 holds Δ too. The condition on Lz was also dropped in silence if the
orbitals were not cylindrical.

**Fix.** Irrep names are read in the geometry's group, whatever Hartree-Fock does. Its orbitals are kept if the lowest state of the
subgroup's irrep has the wanted Lz, so runs of Π radicals keep their integrals. Otherwise they are averaged about the axis, which costs a
second SCF. Where that cannot help, as with a split pair, the state is refused.
A first version saw only the momentum of whole pairs, and so accepted TiH's Φ for Π where one δ orbital was active. Unpaired electrons in such halves now count.

**Test.** `tests/chemistry/test_wanted_state.py::test_a_linear_name_holds_whatever_hartree_fock_does`,
`tests/chemistry/test_wanted_state.py::test_delta_is_not_given_for_sigma_where_the_orbitals_are_not_cylindrical`
