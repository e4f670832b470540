# Cut Pauli terms of unrestricted orbitals counted as restricted

State: fixed

**Found by** review of the known limits, by a model.

**How it showed.** H2 in unrestricted orbitals, at 3 Å with its terms cut at 1e-4 or at 5 Å cut at 1e-8, had its density matrices summed over two bases.
Any unrestricted terms, cut or not, also got an S², which has no meaning without the overlap of the two bases.

**Cause.** Each spin's orbitals lie on single atoms there, so the cut removes every term that moves two electrons. The check took such terms for a model's, which
may act differently on the spins. S² never asked the check.

**Fix.** The repulsions between densities outlast any cut. With shared orbitals (pp|pp) + (qq|qq) ≥ 2 (pp|qq), and these break that. The inequality alone would also
condemn a lattice whose neighbours repel more than a site, so like spins must also repel otherwise than unlike ones. S² follows the same verdict.
All 27 unrestricted chains of 2 to 6 atoms that we tried, from 0.8 to 10 Å, are then recognised at seven cuts from 0 to 1e-2. Three of five restricted
molecules count as unrestricted at 1e-2, and none below. That gives each spin's matrices, which are right in either case, and `restricted=True` overrules it.

**Test.** `tests/api/test_altered_pauli_terms.py::test_a_cut_that_leaves_no_term_for_two_electrons` and `test_unrestricted_terms_give_no_total_spin`

**Independent attempt**, by a model. Of 38 unrestricted molecules and active spaces at eight cuts, six weakly polarised ones, such as HeH, still counted as restricted once no term moved two electrons.
So did nearly all under a penalty on Sz² of weight 3, which makes unlike spins attract. An exchange of the spins is now tested in both cases, to 1e-6 and not 1e-4, and all 38 are recognised.
No restricted one changed its verdict, except two orbitals under that penalty (`test_weakly_polarised_orbitals_are_known_after_such_a_cut` and the test after it).

That mend took any attraction for a penalty, so a random operator of the oracle got each spin's matrices where 0.4.1 gave their sum. Like spins must now repel by as much as unlike ones attract (seed 107 of `tests/oracle/test_moving.py`).
In an independent attempt on that, by a model, none of 600 molecular cases changed its verdict.

Two ways to "restricted" were still open under a penalty: it could cancel one repulsion, or outweigh them where no term moved two electrons. Both were read as a model's terms. Of 3,060 unrestricted cases
(15 molecules, 17 weights, six cuts, before or after the penalty) 483 took them, and none does now. A penalty is known by like spins that all repel, in terms that keep each spin's parity.
Where it has removed the evidence the orbitals count as unrestricted. That gives each spin's matrices, which are right in either case, no S², and a refusal of correlations that names `--restricted`.

A further attempt, by a model, tried a penalty on S², which lowers (pp|pp). At weights of 0.1 to 0.5 five restricted molecules of five broke the inequality and lost their S², unlike in 0.4.1. Heavier ones made unrestricted terms look like a model's.
The inequality now decides only where some two orbitals do not swap their spins (`test_a_penalty_on_the_total_spin_changes_no_verdict`). Two restricted orbitals under qshard's form of that penalty count as unrestricted.
