# One planner

## Problem

A stored plan fixes every rounding, but ADAPT-VQE plans again in each round. To keep such runs' bits, release 0.3.0 held three planners: `version_1.py` and 19 branches
on the version. Every better choice of passes would have added a branch for good. And the promise was not kept anyway, since [calibration changed plans](bugs/calibration-changes-plans.md).

## Options

| Option | Verdict |
| --- | --- |
| Keep every planner | What we had. It also keeps every kind of pass that an old planner could choose |
| Take the new planner at the next round, unasked | Not built. A resumed run would differ from an uninterrupted one, and its user would not know |
| Keep the stored passes of H, and plan only the gates | [Tried earlier](sector-tour.md#stored-runs-that-grow). The bits still changed in 4 of 14 cases |
| Ask for `resume --replan`, as for a new arithmetic | Chosen |

The run is refused before its next step, and not at its next round, which may be hours later. The client refuses before anything is written, so the old release can still go on.
The leader refuses too, for a run that was queued when its cluster was upgraded. A run in its last round is never planned again, and keeps its bits.

The cost to users is small but not nil. Three stored runs were planned anew at step 6. L-BFGS amplified the new rounding to 1e-9 at steps 20 to 25, and to 5e-6 at most by step 30.
The tests compare all steps bit for bit with what release 0.3.0 gets after the same `--replan`.

`miscompiled.py` stays, since an old plan that is wrong would otherwise run as it is. It used the old lowering, and testing its replacement [showed a gap](bugs/compiler-miscompiled-plan-passed-its-check.md).

## Frozen rates

The planner reads `placement/planned_rates.py`. Calibration writes only the differences from it, for forecasts and placements. Changing seven imports was not enough:
the planner also chooses among splits by placing and timing them, so `place`, `quickest` and `cost` take the rates as an argument. The test empties the calibrated table while it plans,
so any other path to it raises. Calibrated rates can still change how many ranks a new run takes if its user gave no `--ranks`.

## Pinned plans

| Test | Verdict |
| --- | --- |
| A hash of the planner's sources | Not built. A comment would raise the version |
| The stored runs alone | What we had. They are too small to sit near any choice |
| Digests of 18 plans, and of the rates | Chosen. About 20 s on one busy core |

The plans hold all 16 kinds of pass, and the test fails if the table gains a kind that they lack. One is 8 electrons in 14 orbitals, where a fifth off the rates of opposite spins changes the pass.
The first digests were made by release 0.3.0, and matched. The command that records them does not replace one unless the version has changed.

Their inputs use only `random.random()` and exactly rounded operations. The digests were the same with AVX-512 and with Numba held to AVX2, NumPy and libm to SSE, and another hash seed.
Only one model of CPU was at hand.

Eighteen problems cannot see every change, so each round also checks that the starting circuit is lowered to the angles and the rounding that its plan has. If not, the run asks for `--replan`.

## Version 4

[A fix](bugs/compiler-rebuilding-noise-uncounted.md) changed the lowering of resynthesised circuits of over about 26,000 gates. We first kept version 3 and relied on that check.
But it is no proof: it cannot compare a tapered plan's angles. So the version went up, although the 18 plans differ from those of 0.3.0 in that number alone.
The stored growing runs of 0.3.0 still test bits, on copies in which the number is rewritten.
