# Any Pauli sum, other encodings, and density matrices

**Problem.** The prototype's path for other operators swept the state once for each flip, with a Walsh
transform each time, and was 31 times slower than its molecular path. Parity, Bravyi-Kitaev and tapered
operators had to come within 5 times of Jordan-Wigner.

**The general path.** Within one flip, signs depend on an index through few parities. A table over up to
five of them, made for each tile by a small Walsh transform, gives one multiply-add for all those terms
and shows where they cancel. Static tables for each flip were the alternative. They would take up to a few
kB a flip and cannot hold a sign that depends on axes outside the tile, so we did not build them.

It costs about 4 cycles a vector for each flip, bound by loads from the second-level cache. Eight times
larger batches of tables changed nothing (781 against 815 ms), and tiles of 13 bits were slower than 15
(939 ms). A 24-qubit Heisenberg lattice takes 3 passes.

**Encodings.** Recognising parity and Bravyi-Kitaev by name would miss their variants and every
tapering. In all of them a mode's occupation is a parity that ends on its own qubit, and is among the
diagonal terms. Fewer flips change one mode than a product of two, which picks it out. That count alone is
not enough: a symmetry can make a product rarer than its factors, and a tapered mode competes for a qubit.
So the best three for each qubit are tried against the Jordan-Wigner strings. Tapering with an odd number
of electrons also inverts a mode, which an X undoes.

| 20 spin orbitals, one thread, without the CX circuit | Qubits | Terms left on the general path | ms |
| --- | --- | --- | --- |
| Jordan-Wigner | 20 | 0 | 76 |
| Bravyi-Kitaev, in two variants | 20 | 0 | 77 |
| Parity | 20 | 0 | 81 |
| Parity or Bravyi-Kitaev, two qubits tapered | 18 | 4,935 of 14,250 | 37 to 39 |

A tapered operator on 24 qubits (26 modes) takes about 4 times as long as Jordan-Wigner on 24. Treating a
removed mode as a phantom bit of a side, with packed lanes, would give about 2.7 by our estimate, and was
not built.

**Density matrices.** The molecular kernel run backwards would be quicker, but covers neither tiny shards
nor streams, and its packed lanes would need an exact sum for each lane and element. Each element is instead
a signed sum over the indices that show one pattern, on the tiles of the general path.
On 16 busy threads that takes 4 to 5 ms at 16 qubits, 1.2 s for `excite-24` (1.5 training steps) and 3.6 s for
`ladder-26` (0.6 steps), and the matrices give the energy to 7e-15. Its time hardly depends on the state, so the
ratio is worse for short circuits that keep their electrons.
