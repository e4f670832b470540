# Measuring lost sectors, and explaining them

## The corpus

Ten hand-picked circuits had lost their sector, and a fix for each would have said little about the eleventh. So `tests/transpiled`
draws circuits by seed: 11 families of four libraries, 5 kinds of start, 10 bases, 5 couplings with or without idle qubits, levels 0 to 3,
free or bound parameters, in memory or as text. Qiskit simulates the transpiled circuit and decides whether it still conserves. The corpus was
written apart from the lowering that it measures.

| Lowering | Seeds | Kept | One determinant | Several |
| --- | --- | --- | --- | --- |
| Before | 0 to 439 | 177 of 440 | 177 of 295 | 0 of 145 |
| With rebuilt blocks and the first simulated openings | 2000 to 2439 | 402 of 440 | 303 of 304 | 99 of 136 |
| Final, on seeds that had been held back | 100000 to 100329 | 329 of 329 | all | all |
| Final, on two families that had been held back | 100000 to 100059 | 60 of 60 | 43 of 43 | 17 of 17 |

Qiskit's own transpiler did not finish seed 100198 in five minutes. The two families were PennyLane's fermionic swap networks, and ffsim's
unbalanced UCJ and double-factorized Trotter steps. None of the held-back circuits had over twice the plain circuit's operations.

- The largest class was in none of the ten: excitations on four qubits, routed, at any level. They also took 40 to 290 times the operations.
  Next came bases without CX.
- I expected Qiskit to approximate often. With angles of order 1 it never left 1e-11 in 880 circuits. With angles of 1e-3 it did in 3 of 35
  at levels 2 and 3, by up to 4e-5. Chemists' angles are small, so the tests of the warnings use those.
- "Kept" at 8 to 10 qubits can flatter. A simulated opening may swallow a whole bound circuit, which it cannot do at 38. The ratio of
  operations gave that away: 46 of the 402 had over twice the plain circuit's.
- A sector stores idle qubits too, so the survey compares with a sector that includes them. One work qubit beside 38 doubles the memory.

## The warning

The old warning read its cause off the lowered circuit, and priced what was left without the breaking operations. Both went wrong where it mattered.
If lowering had failed, a conserving gate was blamed. If the breaking operations prepared the start, what was left had the wrong number of
electrons, and the factor was 27 billion. Any angle 1e-15 off a multiple of pi/4 had "too few digits".

The new one carries the sum of Z back through the user's gates as a Pauli sum, at sample parameters. In a conserving circuit the new strings cancel at the other end of each block,
in any basis and under any routing. All of 132 corpus circuits got through with a floor of 1e-13, most in under 0.1 s, and the one that Qiskit
had left 5e-12 off was measured as 5e-12. The mean gives the number of electrons, and so the factor.

Finding *where* a leak is took three ideas.

| Idea | Outcome |
| --- | --- |
| Propagate from both ends and compare, which tests the removal of every gate in two passes | Not built: it needs a start that is one determinant, and a single fault |
| Each term remembers the block in which it was first split, and the oldest term names the place | Right for small blocks. Routed excitations overlap, so no qubit is ever between blocks, and the end of the circuit was named |
| The same, but for a small leak only terms about as small as it have an age | Taken |

With one angle wrong by 1e-6, in 66 circuits, the second named the very gate in 22 and the third in 37. The third was within 12 two-qubit
gates in 60, further off in 5, and silent in 1. With an error of 0.2 the terms cannot be told by size, and 6 of 44 were further off. So the warning says
"the block around", unless removing one gate has been tested and mends the circuit. A stray gate was found that way in 55 of 66,
when only the block's own qubits were searched. Searching all qubits found the four silent cases that I looked at.

Two wrong guesses were caught by the tests. Removing `rx(pi + 1e-6)` "mends" a circuit, but to another number of electrons, so the mean must stay.
And with tiny angles any half of the qubits looks like a conserved spin, which overstated the factor four times.

It stays silent if a gate has over 10 controls, or if a start makes over 4,096 terms.

## A routed Hamiltonian

With a real Hamiltonian, LUCJ on heavy-hex at 38 qubits kept its sector and was still forecast at 1,808 s a step, 19 times the plain circuit's. Routing leaves
the qubits in another order. The operator's strings of Z then no longer lie between its modes, and it fell to Pauli passes. On a line the qubits happened to end in order.

Renaming the qubits back would have touched everything that reads a state. But the renamed operator is an ordinary one between two layers of CZ, and a sector applies
those in one pass. The pairs come from linear equations modulo 2 on the strings of a sample of double excitations, so no order has to be guessed, and any solution is exact.
The forecast fell to 78 s.
