# Reading what other tools write

## Problem

The first readers were tried on files from Qiskit and OpenFermion. A comparison with independent
simulators on other files found two kinds of fault.

- Silent guesses. `0.5 [Z0] [Z1]` gave 1.5. An input named `Tau` was 2 pi inside a gate definition.
  `q[:-1:0]` was one qubit. A gate that Braket writes as a pragma was skipped. `1j` times a constant
  `PauliSum` was 0.
- Refusals of ordinary files, with a wrong cause. A `.npy` file was told to "save the file as UTF-8",
  and `cnot` and `delay` were "not defined".

The constraint was that a run is identified by the hash of its encoded problem, so a file that was read
correctly had to keep every byte. Both versions were given 82 sample files: every one that had
been read kept its hash, and one more, the specification's adder, is now read and gives 1 + 15 = 16.

## An interpreter for the classical part

| Option | Why not |
| --- | --- |
| Mend each fault in the reader with one flat table of names | `Tau` and "declared twice" in a loop had one cause: there were no scopes. Gate bodies also had a second, smaller parser |
| Build a syntax tree, then evaluate it | A second copy of a large file in memory, and twice the code. Not built |
| Keep the token cursor, add a stack of scopes, and read a body again each time that it runs | chosen |

With scopes, `if`, `while`, `def` and `let` cost few lines each, and gate bodies use the same statement
reader. A measured bit holds a value that raises when it is used, so `if` is refused for the true
reason and only then. In a definition, formal angles are parameters from 2^40 on, so inputs can stand
beside them.

400,000 gates take 9.6 s of CPU time and 40,000 take 0.84 s; the old reader took 10.1 s and 0.84 s (one
run each, on a busy machine). A sum of n terms in one angle had cost n^2, since each `+` copied the
tuple of operands: 20 angles of 9,000 terms went from 2.1 s to 0.4 s.

## The phase of U

The specification's `U` has a factor exp(i a/2) that Qiskit's and Braket's lack.

| Option | Result |
| --- | --- |
| Keep Qiskit's and warn | A file written to the specification still gets wrong probabilities |
| The specification's everywhere | Qiskit writes `U` in most files, so their amplitudes and hashes would change |
| The specification's only under `ctrl` or a fractional `pow`, where it can be measured | chosen |

What decided it: Qiskit 2.6 never wrote `ctrl @ U` for us (it expands the gate, or refuses to export
it). Braket does write it, and means its own matrix, but never includes `stdgates.inc`. So the include
tells the two apart. That is an inference, so both readings come with a warning. `u2` and `u3` have
the same trouble, which we had not seen before. Our own writer had used `ctrl @ U` too, and now avoids it.

## Checks against the makers

- 57 pytket exports, with both of its headers: at most 4.4e-16 off its statevector, up to global phase.
- 30 random Braket circuits with all its gates, controls, powers and a matrix pragma: at most 3.4e-16
  off a NumPy product of Braket's own matrices.
- Our first oracle was Braket's local simulator, and 27 of 30 circuits disagreed. Gate by gate, 185 of
  189 agreed; the other four were powers of `cnot` and `swap`, among them `pow(2) @ cnot`, for which the
  identity is beyond doubt. We did not trace the other disagreements in its simulator.

## Where we refuse

`0.5 [Z0] [Z1]` is a sum to OpenFermion's parser and a product to a person. `0,5` is one number or two.
`0.5 IXZ` has qubit 0 at either end. A count of values could settle the second, but a wrong file with
the right count would then pass in silence. The one exception is pandas' header `0` above a column, which
is dropped if the values are one too many and all the others are written as floats. A label is read only inside Qiskit's own syntax.

## Fermionic terms

A product of eight ladder operators is 256 strings, and all were held at once: 37 KiB a term. Plain
batches would round between batches and change the hash. Each merge therefore keeps a few floats for
each string whose sum is exact, by error-free extraction, which is four array operations a round. The
cost is now 1.1 KiB a term, and 36,000 random terms over 25 orders of magnitude kept their hash.

## Still open

A parameter is only an index, so one taken from another `CircuitBuilder` is read as this builder's
parameter of that index. Marking it would change the stored form of an expression.

## Two million terms as formulas

The parser for formulas took a token and a multiplication for each factor, and so 12 to 17 times as long as the reader of OpenFermion's text.
These are seconds for the 670,000 terms of 26 hydrogen atoms, on a busy machine. That reader took 4.6 to 7.2.

| A token is | `0.5 X0 Y1` | PennyLane's | Cirq's | `SparseObservable` |
| --- | --- | --- | --- | --- |
| One factor | 63 | 88 | 77 | 60 |
| All factors that follow each other on a line | 9.1 | 15 | 13 | 14 |
| **That, with the brackets around them or around a number** | 10 | 14 | 11 | 12 |

The last step is within the noise, but for the last column. One pattern for a whole term would come closer to OpenFermion's reader, but it would be a second
grammar, and would not help `0.5 * (X0 Y1 + Y0 X1)`. On 200,000 random strings of tokens, the old and the new parser gave the same operator or the same error.
A Python dictionary of those terms still takes 16 s and 2 GiB, in the standard library's `ast`.
