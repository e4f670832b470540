# Recognising composite gates by what they do

## Problem

Real circuits arrive as exports. A double excitation is 22 gates in one file and 28 in another, a
fermionic one is eight CX ladders, and after a transpiler nothing marks where one ends. Executed as
written they are complex and mix all electron numbers, while the native gate is real and touches an
eighth of one sector. The readers inline definitions, and a transpiled file has none anyway.

## Options

| Option | Why not |
| --- | --- |
| Match names or gate patterns | Fails on the next exporter's spelling |
| Push every Clifford gate to the end | Turns the one-qubit rotations of layered circuits into wide ones, which no stage holds |
| Cancel pairs of inverse CX gates | PennyLane's double excitation has CX gates that appear once or three times |
| Hash the whole frame, and cut where it repeats | Misses a block if an unrelated CX is listed in the middle of it |
| **Hash each wire's plane, and cut where it repeats** | Chosen |

These were ruled out on paper, by the counterexamples given; only the last was built. A wire's plane
(`closure.py`) is local, so it ignores the order of parallel gates, and it ignores one-qubit gates,
so merged basis changes do not matter.

## What follows from it

- **One-qubit Clifford gates** are all pushed too, and a shortest path over six gauges for each wire
  decides where one must come back. Flushing them before each remaining gate would leave transpiled
  circuits complex; never flushing would turn a QFT's phases into flips. A cost for every flip was
  wrong too: it would rotate a busy qubit into a basis where an excitation's strings cannot merge. Only
  long runs of one letter count.
- **The frame travels back to the start**, not on to the end. Pushed forwards, the X gates that prepare
  the reference state would flip every later condition and hide the charges.
- **The global phase** is followed through one amplitude of the frame, and is not an operation. Qiskit
  exports leave it arbitrary, and applying it would make real circuits complex.
- **Merging** is a Walsh transform over the strings' differences. It must halve the count. At first any
  saving was enough, and a UCC file with eight-digit angles (4 pi - t beside t) gave 90 conditional
  rotations for 18 excitations.

## What failed

- *Blame for growth.* A block is executed after all if it widens its rotations by more than it saves.
  Growth was first charged to the last block on a string's lowest wire, which may be long finished. A
  random test of conserving circuits found it.
- *Rejecting a block rejects all inside it.* Two CZ gates that happen to cancel around three Givens
  rotations took those along, and the charges were lost. There is now a second reading that accepts any
  width, and wins if it shows more charges or is real.
- *Clifford by accident.* ffsim's orbital rotations are full of `xx_plus_yy(pi)`, whose inner `ry(pi/2)`
  looks like a basis change. A further reading keeps such enclosed quarter turns as rotations. Making
  that part of the second reading broke optimised UCC circuits, where they really are basis changes.
- *Resynthesis.* Qiskit's levels 2 and 3 rebuild two-qubit blocks with arbitrary rotations that cancel
  across the block. We had not expected that in circuits with parameters. `folding.py` cancels them.

| 8 qubits, level 3: operations | Native | Before folding | After |
| --- | --- | --- | --- |
| UCCSD | 26, real | 573, complex, no charges | 26, real |
| Heisenberg | 160 | 1,144, no charges | 160 |
| LUCJ | 232 | 326, no charges | 244 |

A second round of circuits that we had not looked at (10 qubits; `u3`, ECR and RZZ bases, routed on a
line, and with bound angles at levels 1 and 2) gave 44 forms, of which 34 lowered like their native
form at once. The other ten had two causes.

| Operations | Native | Before | After | Remedy |
| --- | --- | --- | --- | --- |
| UCCSD, routed, level 2 | 54 | 3,191, no charges | 54 | `routing.py`: the whole circuit is closed up to a permutation |
| Heisenberg, routed | 208 | 292, no charges | 208 | The same |
| Heisenberg, bound, level 2 | 208 | 716, no charges | 319 | `alignment.py`: follow each qubit's conserved axis numerically |
| LUCJ, bound, level 2 | 254 | 695, no charges | 313 | The same |

`alignment.py` and the reading with enclosed quarter turns have since been replaced by
[a general method](conserving-blocks.md).

## Constant gates

The first version fused constant runs into one- and two-qubit matrices, counting multiplications. The
gate kernels turned out to run a rotation in one FMA, CX for nothing and a two-qubit matrix in about
nine, so one-qubit runs are now Euler rotations, and a matrix must replace more than nine of those.
`volume` still becomes one matrix a block, and `random` almost none.

## Speed

The frame, the closure and the gauges are compiled, and the rest is Python. `excite-20` (21,834 gates)
takes 0.2 to 0.3 s, a UCCSD of 66,920 gates 0.2 s, and 150,000 controlled phases about 4 s. A circuit that
keeps Clifford gates is read up to five times.
