# Starts that are not one determinant

## Problem

Three determinants from `StatePrep`, two from RY and CX, or singlet pairs from H and CX lost the sector: 32.5 GiB for 1.75 at 30 qubits.
Conservation is proved operation by operation, and these gates leave the sector on the way. In a seeded corpus of transpiled circuits, 0 of 145
with such a start kept it. Chemists also had no way to give a CI vector.

## How a start is held: rotations, or a load

| Option | For | Against |
| --- | --- | --- |
| Rotations between pairs of determinants | Ordinary gates. Export, inverse, overlap, full storage, the proof of counts and parities, and a run's identity need nothing new. Nineteen singlet pairs are 19 gates | Each is a share of a pass in both sweeps, with exchanges. One that flips over 16 qubits loses the sector |
| A list of amplitudes that ranks write | Costs nothing | Every user of the initial basis state would have to learn of it. Nineteen pairs are 2^19 entries |

We built both, and kept both in a row: rotations describe a start, and only a sector's plan folds them into a list. That took a field in the plan,
and changes to the reach, the phase frame and the signs. Forecasts for 38 qubits on 16 ranks, 864 excitations, a Hubbard chain:

| Determinants | Step with rotations | Loaded | Sent, GiB |
| --- | --- | --- | --- |
| 1 | 18.6 s | | 406 |
| 3 | 18.2 s | not loaded | 469 |
| 100 | 28.6 s | 22.3 s | 756, 615 |
| 3,000 | 288.6 s | 22.3 s | 3,192, 658 |
| 30,000 | not planned | 22.3 s | 658 |

What is left over one determinant is not the load. A spread start flips every qubit, so the first gates no longer meet a nearly empty state.

Measured gradients at 24 qubits, on 2 ranks of one thread on busy cores, three times each in turn: one determinant 0.19 to 0.28 s. 100 took 0.27 to 0.33 s
by rotations and 0.15 to 0.25 s loaded, and 3,000 took 3.2 to 3.9 s and 0.15 to 0.16 s.

The tree is Prim's, by Hamming distance. Making it and its controls is quadratic: 0.4 s for 3,000 determinants and 16 s for 30,000, on a busy core. Hence the limit of 100,000.

A wrong guess: that lowering would take these gates as they are. It kept more than six controls on their wires, so the CX gates around them
were executed, and 3 determinants kept the sector while 100 did not. One more candidate now lets all controls move, and gives up if they stop being diagonal.

## Finding the opening

The simulation was the easy part. The hard part is where to stop, since a transpiler merges across that point and interleaves the opening with the first gates on other qubits.

| Method | 8 to 10 qubits, no routing, of 106 |
| --- | --- |
| A. Lower the whole, then simulate the constant operations up to the last that breaks a count (`starts/lowered_front.py`) | 72 |
| B. Walk the gates from the front. Follow the final Z of each qubit back through the Clifford gates, and simulate on until every block that has begun is closed. Undo the extra Clifford gates afterwards | 76 |
| A and B | 83 |

Those figures flattered both. A circuit of 8 qubits without parameters has so few determinants that the "opening" swallowed all of it: it kept its sector at up to 17 times the operations, and
would not have at 24 qubits. We only saw that from the count of operations. From then on we also measured wide circuits.

C came from the rebuilding of transpiled circuits from their end, which stops by itself where blocks no longer conserve. What is left is the opening, exactly, in the final basis.

| Method | 18 qubits, routed, of 61 |
| --- | --- |
| C | 53 |
| C and A | 53 |
| C and B | 55 |

So A went. B stays, since C cannot take gates with many controls, and B alone mends X and CX gates that pair up with later ones.
Openings of X, CX and a few RZ before grown excitations lost their sector in 238 of 600 cases with the old search for one basis state, and in none now.
Later steps, each by itself:

| Change | Gain |
| --- | --- |
| C in place of B alone, 8 to 10 qubits, routed | 99 to 129 of 136 |
| C puts off a rotation of the opening, with all that follows it, and goes on with blocks on other qubits | All 9 losses that we examined. Then 117 of 117 fresh seeds |
| The same without parameters | 2 of 2 losses at 24 qubits. Then 35 of 37 fresh ones there, and one of the two is lost with one determinant too |
| Rotations that flip the same qubits are simulated together | A W state of 38 qubits at level 3, whose halves of controlled rotations lay 70 rotations apart |
| B always tries the last point that it reached, however long its list | Starts followed by a dense circuit and its inverse: 88 to 100 of 100 |
| The gates after a long start are rebuilt alone, and the start is carried through their Clifford part | 300 determinants before an exported circuit |

## Rounding

Dropping everything below 1e-13 at every gate spent the whole budget of 1e-11 on Qiskit's synthesis of a 10-qubit `initialize`: it paid for the same
error thousands of times. After a quarter of the budget only 2e-15 is dropped now, and the rest once at the end. Of three such circuits the other two were truly off,
by 3e-11 and 4e-6, and rightly get the full vector.

NumPy fuses complex products on some CPUs, which would give two machines different plans. Multiplying by the real and the imaginary part in turn avoids that without a compiled kernel.
The plans of seven starts had the same bytes with all of NumPy's SIMD dispatch turned off.

## What others pay

A circuit that conserves as written pays nothing, and neither does one that has a parameter before its first two-qubit gate. Otherwise the search is wasted on a circuit that conserves nothing.
Lowering took 1.2 to 1.8 times as long for random circuits of 8 to 30 qubits, 2.1 times for a QFT of 30, and 3.1 times for a GHZ state before a hardware-efficient ansatz: at most 0.4 s more.

## The input

| Choice | Why |
| --- | --- |
| PySCF's signs in both spin orders | `large_ci` is the commonest source, and a file then means one state |
| Digits are binary numbers, with orbital 0 last | As PySCF, ffsim, Qiskit and our own output. `1100` from the left is warned of, and one line reverses it |
| Determinants replace the leading X gates | An exported ansatz has its reference. Applying both would be a silent change of the electrons |
| Weights from 0.5 to 1.01 are normalised | Truncated vectors are the usual case. Weights in place of amplitudes, or 1 and -1, are more likely mistakes |
| No padding with core orbitals | A dication looks the same |
| `solve` compares a start within 1e-7 | PySCF's vector differs in its last digits and its sign when a script is run again after a crash |
