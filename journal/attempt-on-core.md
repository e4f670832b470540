# An attempt on the error budget, long evolutions and schedules

Independent testing by a model that wrote none of these changes.

It found [a training that ended early](bugs/curved-training-ends-for-replan.md), [an old run that was refused](bugs/old-curved-run-refused.md), [a wrong metric](bugs/metric-of-steep-angles.md),
[a drift with the rows](bugs/many-rows-drift.md) and [an evolution's error at its limit](bugs/evolution-rounds-at-its-limit.md).

## Found sound

| Part | Tried |
| --- | --- |
| Budget | A residue of 9e-14 under an operator of 3,000 that arrives later: in the analysis, evolution and start of a saved run, and on an evolved state |
| Storage | Four built-in circuits for water, free and bound, also through OpenQASM, and one from determinants. Gradient, variance, loss and evolution keep the sector |
| Readers | A run with quarter turns of 14 digits serves `analyze`, `ci_matrix`, `overlap`, `exact`, `evolve`, spectra and a loss. Its variance with `storage="sector"` is refused, which is [K253](bugs/K253-transpiled-circuit-loses-sector.md) |
| Evolution | Against 40 digits: falling, repeated and tiny times, coefficients of 1e-20, a large constant |
| Schedules | 3,718 placements of about 670 random plans, for 12 to 36 qubits and up to 96 ranks, were scheduled without an error |
| Ranks | 57 random gradients, losses, evolutions, metrics and analyses on 3, 5, 6 and 7 real ranks agreed with NumPy, or the metrics with one rank |

Lent psi was only read, not run. A lead: a plan's allowance for angles beyond one radian has shrunk with the budget too, and a run's start leaves no room for that.

## Are the tests that lost their luck as strict as before?

This judges [that change](bugs/tests-that-depend-on-luck.md) from its diff and from the simulation's counts. The fault trials were not run for it.

| Test | Verdict |
| --- | --- |
| `damage-dropped-*` | Stricter. It needs the former complaint, and a recovery too |
| The rule for promise 10 | Stricter. The window only shrinks, and fewer notices count |
| `no-room-for-commit`, `commit-outcome-unknown` | As strict. The same two writes fail after the same point, and both firings are awaited |
| `packet-loss` | As strict. The share and the 30 drops are unchanged, and so are the seed's other draws |
| `test_a_late_report_is_the_cause...` | As strict. The wait for a late report does not depend on the work done, and the report comes no earlier |
| `test_a_checkpoint_after_an_unsaved_stage...` | As strict, but neither form checked that the stage was unsaved, and a failing `sitecustomize` only prints. It now asserts that |
| `test_seeds` | Weaker in one point, now mended. It no longer asked for an expired notice among the 50 plain seeds. Those meet 20 of them beside 52 handovers, whereas the forced short notices leave 2 handovers. The assertion is back. The other forced events are met far more often: 41 blows at `PauseAt` against 1, and 26 lost positions. Those are lost just before they are read, so a loss by a disk's own fault is left to chance |
| The slow tests that CI draws | As many in each run. But all runs of one version draw the same, and a release's new number draws tests that no run before it has |
