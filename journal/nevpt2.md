# NEVPT2 without the vector

**Six of the eight classes need only the three-particle matrix**, and PySCF contracts them. The classes with one hole or one particle need the four-particle one, which is 127 GiB at 19 orbitals.
Their perturbers are made as vectors instead. Each is an operator's image, and the first step of its [recurrence](spectra.md) gives its length and its energy. So they needed no code on the ranks.
That uses H - E where PySCF uses a commutator. The two agree for an eigenstate, and differ for a trained state by its residual.

**The three-particle matrix comes from the two-particle kernel**, between (E_tu + E_ut) psi and psi: n(n+1)/2 passes. The antisymmetric operators are not needed.
Swapping creator and annihilator in all three pairs changes no element of a real state, so every part of the matrix is symmetric in at least one pair. A complex state would need twice the passes, and is refused.

**Degenerate orbitals must not mix.** Strong contraction is not invariant under rotations among them, and the CASSCF object has no symmetry. So the Fock matrix is diagonalised in its connected blocks.

On random molecules the matrix agrees with PySCF's to 1e-10, and for CH2 the correction to 1e-9.
