# Which passes the new ones have outdated

## Problem

Ten kinds of pass applied H in 0.4.1, and this release added lent psi and the even tour. Each kind has a row of costs, a sweep, a planner and tests.
Four ways looked outdated: `LocalSpinPass`, `PairPass`, half storage's tour for density matrices, and the full vector's tour in place.
To remove a kind has a price beyond speed: a stored run that has it can no longer go on with the same bits.

## Method

[survey.py](outdated-passes/survey.py) made 25 plans of 13 workloads in a sector, with 28 to 38 qubits on 1 to 64 ranks. Where a plan had one of the two passes, it planned again without.
The seconds are **forecasts** for 16 cores a rank and 25 Gbit/s.

| Forbidden | Workload, ranks | Step with it, s | Without | Vectors sent with it | Without |
| --- | --- | --- | --- | --- | --- |
| `LocalSpinPass` | `adapt-38`, 16 | 313.5 | 311.8 | 169.8 | 173.5 |
| | `excite-34-ethylene`, 4 | 1.92 | 2.01 | 70.3 | 91.4 |
| `PairPass` | `uccsd-38-water`, 64 | 0.517 | 0.843 | 15.2 | 11.0 |
| | `adapt-38-water`, 16 | 11.89 | 11.89 | 259.2 | 254.5 |

The other 21 plans had neither. Eleven of them went through rotated bases.

## `LocalSpinPass` is retired

It applied a spin's own terms at the stops of a tour, so that no panel was borrowed. [That saved 3.8 vectors](sector-tour.md#the-terms-within-a-spin) when both spins had global bits, and took twice the time for those terms.
In the two plans that still had it, it saved 4.6% of one step and cost 0.5% of the other.

We had expected the bytes to matter as little as the time. They do not: with 2 + 2 global bits at 38 qubits, H psi now sends 12.3 vectors and not 8.4, and the second plan above sends 30% more.
So such a plan loses more on a slower link, which we did not forecast. In return, a tour no longer limits a plan's ranks, as it did to 64 at 38 qubits.

| Option | Verdict |
| --- | --- |
| Keep it | About 230 lines in the planner, the placement and the sweeps, for 2 plans of 25 |
| Plan without it, but keep its sweep for stored runs | No run would need `--replan`. But only one stored run would test the sweep, for ever |
| Retire it | Chosen. Such a run is refused before anything is written, and goes on after `resume --replan` |

Only runs of format 1 had been checked for retired passes, so a client now reads the plan of any run that it resumes. A new leader does not, since that would delay every run in its queue. There the job server refuses the plan.
A search that 0.4.1 stored after 3 steps began again when it was planned anew, and ended on the same energy after 20 steps in place of 17.

The one stored run with this pass was also the only one with strips. So release 0.4.1 stored `strips-borrowing`, which keeps their bits pinned.
The kernel is unchanged. It still accepts spectators, and classes that are multiplied with each other, which no pass gives it any more.

## The other three stay

| Way | Why |
| --- | --- |
| `PairPass` | Without it, water on 64 ranks is forecast 1.63 times slower. It was [timed](sector-hamiltonian.md#dilute-sectors-pair-passes) at 73 ns an amplitude against 227 for blocks, with 2 + 2 electrons in 19 orbitals, and at 90 against 181 with 3 + 3. It is also the only pass for two-electron spin-orbit terms in a sector, apart from Pauli passes |
| Half storage's tour for density matrices | The even tour measures in rotated bases, which half storage's label rules out, and stores the whole sector. A step of `uccsd-38` [took 64 GiB](last-singles.md#result) with half storage, where the whole sector's vectors take 127. Optimised orbitals use the same tour, so no kind of pass would go |
| The full vector's tour in place | Lending in two vectors repeats a part of the forward sweep. On 512 ranks `scramble-38` is [forecast](lent-psi.md#which-plans-lend) at 398 s with the tour and 504 s with lending, and on 8 ranks `scramble-32` at 336 and 424 |
