# A residue that the compiler dropped could move an energy by more than 1e-10

State: fixed

**Found by** an independent reader of the grid's proof, a model. Release 0.4.1 gives the same value.

**How it showed.** A circuit opens with `ry(1.9e-11)` on an otherwise empty qubit. Under H = 8 X + Z, with X on that qubit, the energy was off by 1.5e-10. No grid is involved, and `--storage full` gave the same.

**Cause.** The lowering's budget of 2.1e-11 bounded the change of the state, whatever H was. A mean changes by up to twice that times the operator's spread.

**Fix.** `Rules.for_problem` sizes the budgets by the largest of H and the observables, so that a mean moves by at most 3e-11.
Errors above 1e-13 each are held to the sum of the coefficients' sizes, which no state's spread exceeds. All errors together are held to the root of the sum of their squares, which is the spread of a random state.
The noise of rebuilding, about 1e-16 a gate, counts only against the terms that flip qubits. A molecule's large terms are diagonal, and would cut the longest transpiled circuit that keeps its sector several times over.
What does not fit is executed as written. A stored plan keeps its bits, and a run's later analysis is planned for its own observables.
The test of 500 angles of 9e-16 showed a second fault: the measurement of that noise skipped the one-qubit gates before a qubit's first wider gate. It now takes them.

| Option | Why not |
| --- | --- |
| Count only the terms that leave the sector | A tiny move within the sector is dropped too, and a hop of 20 shows it |
| Hold every error to the sum of sizes | For a sum of 100 that is 1.5e-13 in all. About 18 of 220 transpiled circuits of 8 to 12 qubits remove more, and fewer than 100 quarter turns printed with 14 digits would spend it |
| Measure the spread at each evaluation | Only a gradient has H psi, and an observable never does |

**The same for terms.** Water with a further 3e-13 X0 Z1 X2 lost that term, which an evolution multiplies by its time. Beyond the time 10, H's budgets now shrink with the longest time.

**An independent attempt** then found three more multipliers: a loss's weight on the energy (3.8e-9 at 2,000), on a fidelity (2.2e-10 at 50), and 5,000 repetitions of a step (4.5e-10). Repetitions now divide the budgets. The weights did too at first, but changing them must compile nothing. So a loss removes no error above 1e-13. What is removed from H, at most 3.2e-12, is still multiplied by the energy's weight.
A circuit that acts on a stored start had kept the old budgets too. A second round found these:

| Found | Fix |
| --- | --- |
| An evolution kept a sector that 2e-12 X0 leaves, and a mean was off by 3.6e-10. The test for leaving was the variance's, which is of second order, and passes terms of 1e-8 | A leak counts in full against H's budget, which also shrinks with the observables' spread |
| A spectrum's weights were off by 3.4e-10 | Spectra remove no error above 1e-13 |
| An evolution's stored state met a larger observable later, and was off by 1.5e-9 | Nor do evolutions |
| The derivative of a parameter with 40 uses was off by 2.8e-10 | Its factors are added up for errors above 1e-13 |
| The first fix cost HCl its sector in a file of 378 gates with pi to 15 digits, since core energies made the root large | Errors up to 2e-14 count only against terms that flip qubits |

Reading for these showed that a search chose its storage with the old budgets, and planned with the new. Both now take the problem's.

**Cost.** Of the corpus's first 220 transpiled circuits, 218 have a sector. With sums of sizes from 23 to 300, 6 or 7 of them lose it. All are from Qiskit's levels 2 and 3, whose synthesis errs by up to 5e-12.

**Small errors that push one way.** Below 1e-13 each, a random state's spread stood in for the true one. A third attempt passed 1e-10 with that: `ry(1)` and 50 turns by 1.9e-14 under 200 Z were off by 1.6e-10, and 5,000 turns by 9e-16 under 50 Z by 1.9e-10.
That removal had gained nothing. Now a circuit that has lost more than the proven bound is lowered again within it. The first result stays only if the second has fewer conserved counts or parities, or is no longer real.
For a loss, a spectrum, an evolution or a stored start, that bound is a hundredth. A bound of 0 would lower nearly every such circuit twice.
Holding every circuit to the bound would cost sectors, as the first table says. A tighter bound on the spread cannot help, since 200 Z does have a spread of 168 here.

**What remains unproven.** The estimate still holds in two places:

- A circuit owes a conserved count, a parity or real amplitudes to removing more than the proven bound. Every circuit that is rebuilt from its blocks counts as such. A step, or a circuit on a stored start, is judged by its own gates, whatever the state conserves.
- Errors that grow with a parameter, the plan's `drift`, are checked against the estimate at each request.

To pass 1e-10 there, dozens of errors below 1e-13 must push one way, in a state whose spread is over three times a random one's. For errors up to 2e-14 it takes a diagonal term of size w whose value is uncertain, and 2,500 / w gates or more that all err one way.
A loss's weights beyond 100 also multiply what is removed.

**Test.** `tests/api/test_removed_errors.py`

**Since then** [one proven budget](../error-budget.md) has replaced these rules, and ended both unproven cases.
