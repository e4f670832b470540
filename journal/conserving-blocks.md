# Keeping the sector whatever a transpiler has done

## Problem

[The first lowering](recognising-gates.md) had one remedy for each rewrite that we had seen. A seeded corpus of
eleven families, ten gate sets, five couplings and four levels showed how little that covered: 177 of 295 circuits
on one determinant kept their sector. Swaps inside CX ladders, gate sets without CX, Toffoli gates around
parameters and resynthesis next to a parameter each lost it. A fifth and sixth remedy would not have ended the list.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
| --- | --- |
| Follow each wire's conserved axis, and multiply out the dense block between two points where all its wires have one | A fermionic excitation with its string spans up to 38 wires, and routing keeps many more open |
| Keep the image of every X and Z as a sum of Pauli strings | Enough for parameters, but it never says which constant gates are the circuit's own |
| Reduce every angle to the nearest Clifford gate, and merge | Right for commuting strings, but Toffoli gates sit on the ties, and resynthesis destroys the strings |
| Fit angles at random parameters and verify | A fit is no proof, and commuting a generator past constants is as simple |
| **Remove one-qubit bases first, put all Clifford gates in a frame, and follow the number operator** | Chosen |

In the frame a double excitation is at most eight independent strings, however long its Jordan-Wigner string and
however it was routed. So every block is small.

- **Bases.** What resynthesis inserts is a choice of basis on each wire. The angles between successive axes do not
  depend on it, like the Denavit-Hartenberg parameters of a linkage. Only those angles become rotations.
- **Backwards.** Forwards, the number operator has an unknown sign on each qubit, since the X gates of the start are
  merged into other gates. At the end it is known. What is left over at the start is then exactly the opening.
- **Hidden Clifford gates.** Two T gates far apart are an S gate, so the frame of the written Clifford gates is wrong. A
  block therefore ends when the number is any sum of whole strings, and a correction joins the frame.
- **No LAPACK.** Plans must have the same bits on every machine, so the KAK decomposition uses Jacobi rotations.

## What each step gained

Of 301 corpus circuits on one determinant, rebuilt alone. "Good" is right, with both spins, real if the plain circuit is,
and within 1.6 times its operations.

| Version | Good |
| --- | --- |
| First run | 241 |
| Corrections joined the frame in the wrong order, a bug; and errors up to 4e-12 are removed, not 2e-13 | 254 |
| Constant phases pass every excitation that they leave real; the phases of one parameter stay together | 293 |
| Phases that multiply to 1 are cancelled | 296 |
| A spin is searched for when routing has permuted the qubits | 298 |

The other three have 42 operations for 26, in Z rotations. With [openings](../docs/internals/starts.md), 330 of 330
fresh seeds of every kind of start kept their sector.

## What failed

- *A tiny coefficient is not a tiny angle.* The first version dropped `rx(2e-18 * z**12)`, which leaks 2e-9 at z = 6.
  The corpus's leak test found it. Errors of angles with parameters are now relative to the block's largest coefficient.
- *Fifteen T gates.* All 15 strings on four qubits, by pi/4 each, are the identity. Toffoli gates leave them behind, and
  they made the state complex. Cancelling them by qubits worked on 10 qubits and failed on 38, where the four are long
  strings: UCCSD of 1,200 excitations had 4,602 operations. In the span of the latest strings it has 1,200.
- *Two wrong states,* both found by random circuits and not by the corpus. Cancelled phases overwrote another angle on the same
  string, in 2 of 1,641 rebuilt circuits. And gates marked as inverses reached a step that takes only primitive gates.
- *Products of parameters.* A transpiler writes one angle as `a*b` and as `(-a)*b`, which were two bases. Putting factors in one
  order took 164 circuits with special and nonlinear angles from 145 kept to 162. The other two have angles of 1e-11.
- *Charging our own arithmetic.* Twelve excitations spent 2e-13 of the budget, so 1,200 would have exceeded it. Most was
  the drift of quaternions and of the KAK decomposition of Clifford blocks. Restoring exact entries, and not counting
  what any product of so many doubles gets wrong, left 1e-14. Adding up a generator's noise term by term cost
  another 1.2e-11 for 1,200 excitations, so terms under that level are dropped.
- *Nearly parallel axes.* After a rotation by 3e-4, the angle about the old axis is known to only 1e-12, and a tiny later
  rotation makes up for it. Removing that one spent the budget. Such rotations are now kept, but a bound double
  excitation by 1e-3 in Toffoli gates can still cost 2e-12. Of two corpus circuits that were lost so, one still is.

## Cost and budget at 38 qubits

One run each, in processor seconds on a loaded machine. The time is that of rebuilding alone.

| Circuit | Gates | Seconds | Removed |
| --- | --- | --- | --- |
| LUCJ, 2 layers, heavy-hex, level 3 | 19,631 | 0.7 | 1.3e-12 |
| LUCJ, 4 layers, line, level 2 | 34,555 | 1.1 | 4.5e-12 |
| PennyLane's UCCSD, 199 bound excitations, heavy-hex, level 2 | 379,325 | 3.2 | 9.5e-12 |
| UCCSD, 1,200 excitations, level 2 | 500,780 | 13 to 25 | 2.6e-12 |
| The same, bound, level 3 | 466,119 | 16 to 24 | 1.2e-11, so it is lost |

What is left is Qiskit's own error, of up to 2e-12 in one place. The budget adds these up, though their effects mostly
add in quadrature. We kept the bound that can be proved. A circuit that does not conserve pays 2 to 4 ms at 8 to 30 qubits,
and up to 22 ms for 3,000 gates on 38.

`folding.py` and `routing.py` stay, since they also serve circuits that conserve nothing.
