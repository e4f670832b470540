# The overlap of two states

## The problem

The manual's recipe is amplitude 0 of `ket.compose(bra.bind(values).inverse())`. That circuit ends by undoing the bra's
reference determinant. Lowering commutes those X gates to the start, which turns every excitation into one that creates or
destroys pairs, so no count is conserved and only the parities are left. For one forward pass of 38 qubits on 16 ranks, `plan` gave these GiB a rank:

| Circuit | One state, 0.2.0 | Recipe, 0.2.0 | One state, now | Recipe, now |
| --- | --- | --- | --- | --- |
| LUCJ, H19, complex | 9.37 | 256.5 | 8.78 | 8.78 |
| Screened UCCSD, benzene, real, D2h | 4.92 | 128.5 | 1.09 | 1.09 |
| Givens fabric, H19, real | 4.92 | 128.5 | 4.94 | 4.92 |

## Options

| Option | Verdict |
| --- | --- |
| Two vectors and a dot product | Not built. It takes twice the memory for the same gates, and both states would need one split and one layout |
| The client strips the closing gates and asks for other amplitudes | Not built. `plan` would not know of it, and a saved simulation would hold another circuit than the user's, so a run of 0.2.0 would be refused |
| The plan leaves a last layer of X gates out (`Shape.flipped`) | Kept. Every read XORs the mask into its indices, so samples keep their seeds, and `plan` and saved runs work unchanged |
| Lower bra and ket apart, and join their operations (`Problem.bra`) | Kept, for `overlap` and for amplitude 0 of a composed circuit |

The mask is only a guess, and any guess gives the right state: the planner appends those X gates, lowers the result, and keeps it if
more qubits have a conserved count.

I expected the mask alone to do. It does not, for two reasons. A transpiler merges the X gates with their neighbours, so none
is left to find. And a start of several determinants is not undone by any permutation. Both are problems that lowering already
solves at the *start* of a circuit. Lowering the bra by itself reuses all of that: its operations act on a basis state, the overlap is the
amplitude of that basis state after the inverse operations, and the whole conserves whatever both parts do. Its parameters stay free, so other values reuse the plan.

That needs the junction. In a transpiled circuit hardly any other cut leaves two conserving halves, so I saw no cheap search for it.
`compose` notes it on the circuit instead. A wrong or missing junction changes no value, only the memory. The lowered bra also gives the second guess of the mask.

## What is left

- A composed circuit that went through a file has no junction, and keeps its sector only if it ends in plain X gates.
- With a bra of several determinants, `plan` and `simulate(run=)` of the composed circuit get the full vector. Only `overlap` and a plain read of amplitude 0 do not.
- Operators are not measured through the mask, so `analyze` of the composed circuit gets the full vector.
- The ket's start is loaded directly, but the bra's determinants are undone gate by gate.

## Planning a single pass

Planning the recipe took 19 to 23 s where 0.2.0 took 0.4 to 3 s. The searches for stages and tiles have a budget in proportion to the state,
which was chosen for thousands of steps. Without a Hamiltonian there is no training, so only their first, greedy round runs now.
CPU seconds of `plan` for one pass, on a busy machine:

| Circuit | Planning, long search | Greedy | Forecast pass, long search | Greedy |
| --- | --- | --- | --- | --- |
| LUCJ, 38 qubits, 16 ranks | 19.5 | 2.5 | 10.25 | 10.32 |
| UCCSD on one irrep, the same | 8.9 | 2.4 | 0.226 | 0.232 |
| Givens fabric, the same | 11.2 | 0.9 | 0.76 | 0.81 |
| UCCSD, 28 qubits, one rank | 2.4 | 1.0 | 0.086 | 0.088 |

Cutting the stage search alone took the first row from 14.6 to 2.8 s, but the third only from 10.4 to 6.4 s: its time was in the tile search.
