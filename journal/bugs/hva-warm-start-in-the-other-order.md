# A Hubbard model's warm start in the other spin order was refused

State: fixed

**Found by** independent testing of molecules' training, by a model. It was new in release 0.5.0.

**How it showed.** `solve` of a Hubbard chain in blocked order refused the parameters of its interleaved run, which release 0.4.1 took with the same energy.

**Cause.** Two orders are allowed for one built-in fermionic ansatz. That was judged by the families whose angles can follow a molecule's orbitals, and `hva` is none of those.

**Fix.** `fermionic_family` knows its names too.

**Test.** `test_a_lattice_s_ansatz_starts_warm_in_the_other_order` in `tests/api/test_meaning.py`.
