# A blocked circuit of pair excitations met an interleaved Hamiltonian

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** `train` with the warm start of a blocked run, and one more pair excitation in front, gave -7.7089 for LiH's -7.8629 in
silence. Without a warm start, the warning about the spin order was missing too.

**Cause.** With an odd number of orbitals, pair excitations keep the spins in both orders. The compiler's conserved sets show only one of
them, the interleaved one, and were taken for proof that the other is broken.

**Fix.** Each order is tested against the operations. If both hold, the reference decides.

**Test.** `tests/api/test_spin_order.py::test_the_reference_tells_the_order_of_pair_excitations`,
`tests/api/test_spin_order.py::test_pair_excitations_in_the_other_order_get_a_warning`
