# Pauli terms that were cut, rounded or penalised were misjudged as unrestricted, or as restricted

State: fixed

**Found by** independent testing of the clients, by a model. The second half showed in the test of the first.

**How it showed.** Restricted LiH with the terms under 1e-4 dropped, with four decimals, or with a penalty on Sz² got a density matrix for each spin, and its
correlations were refused. Release 0.4.0 was right there. An unrestricted chain of five hydrogen atoms with four decimals had its matrices summed over two
bases, as in 0.4.0.

**Cause.** Like spins' integrals were held to those of unlike spins to 1e-4, which a cut and that penalty both break. And terms counted as no molecule's if
rounding had left a single group of them no integral.

**Fix.** That comparison allows for 24 times the smallest term, up to a cut of about 1e-3, and for the penalty. An exchange of the spins must still change
nothing, since a cut and the penalty keep that symmetry. That test alone would not do: a singlet's broken spins have mirrored orbitals. Up to a fifth of the
terms may be spoiled, and their integrals are left out. A coarser cut, or only two orbitals, cannot be told from other orbitals, and gets the matrices of each
spin, which are right in either case.

**Test.** `tests/api/test_altered_pauli_terms.py`

Independent testing then showed H2 with four decimals. Two orbitals now get the allowance for rounding. No tolerance can tell their penalty, or a coarse cut, from other orbitals, so `analyze` and `transition` take `restricted`.
