# Sending only the even half

## Problem

At 40 qubits on 32 machines a step of `uccsd` sent 11.3 vectors. Its doubles send only their even half, 4.6 vectors in both sweeps. The other 6.8 were dense: H's tour, and the two spin swaps that the singles need.
[Half storage](last-singles.md) takes the singles out of the sweeps, but its label rules out rotated bases, and its density matrices need a tour of their own. It was forecast 1.24 times slower.

## The design

The singles turn the integrals, as there. But the plain sector is stored, with zeros in its odd half. The exchange already leaves zeros out, and the strips already skip them, so nothing new moves data.
[The manual](../docs/internals/symmetry.md#the-even-tour) describes the passes.

The singles' derivatives need the density matrices. H psi is linear in the integrals, so the measurements in H's own bases, through the transposed fit, give the one between the spins.
Within a spin, the fit is iterative and its transpose would be a second solve. There we measure <A psi| r⁺ s |psi> instead, which is the derivative itself.

## Options

| Option | Numbers | Verdict |
| --- | --- | --- |
| Lend packed halves to the stops | 2.9 vectors on paper. Four vectors of memory, and new movement | Not built |
| **A closed tour in place, with odd halves zeroed** | 3.4 vectors. The usual two of memory | Chosen |
| A transposed stop for the rows' own terms, in place of panels | Square sectors only | Not built |
| Bases for all pairs of row orbitals | 8, 16 and 17 bases for 14, 20 and 22 orbitals | Replaced |
| **Bases that serve even and odd pairs at once** | 5, 9 and 10 | Chosen. It pays for the measuring |
| Every rank makes each step's fits | 0.06, 0.21 and 0.5 s for each spin, at 14, 17 and 20 orbitals | Replaced by four ranks that share them, beside the forward sweep |
| Anneal the legs of tours with more than three stops ([patch](even-tour/shortened_legs.patch)) | 0 to 9% fewer bytes a step from 128 ranks on, for 0.4 s of planning. But such tours need more stops or bases, and the forecast step of `uccsd-44` on 256 rose from 101 to 105 s | Dropped, after two tries |
| The variance by a second tour for the odd half | Two tours, so about what the whole circuit's plan sends | Not built |

Psi's last leg home is the gap between 3.4 and 2.9. Saving it needs a kept copy.

## Wrong guesses

- **We expected measuring to cost 0.35 of a hop,** from a fused mock-up. It costs 0.85, since its sums are bound by stores. Sums in the form of a matrix product were not tried.

  | Orbitals | 14 | 16 | 18 | 20 |
  | --- | --- | --- | --- | --- |
  | Hop, ns a double | 2.95 | 3.69 | 5.42 | 6.93 |
  | Measuring | 2.56 | 3.19 | 4.73 | 5.85 |

- **We expected a gain on one machine.** There is none at 28 qubits: 1.0 s a step against 0.9 to 1.0. Each step makes its tables on one thread, in 0.085 s at 28 qubits and 0.15 s at 34. So `auto` starts at 2^27 determinants, or 2^23 on eight ranks and more.
- **We expected ADAPT-VQE's circuits to qualify.** Those of 20 and 24 qubits with 300 angles had 4 to 7% of doubles that change the parity, mixed with singles. So rounds now put singles last, and defer such doubles while the others promise 60% of the whole pool's gain.
  A run of 24 qubits stayed even up to 362 angles. At 700 angles it had reached -6.21433, against -6.21415 without the rule. That is one Hamiltonian.

## On one machine

**Problem.** Whole steps of UCCSD were [no quicker than with 0.4.1](speed-over-0.4.1.md#earlier-figures), since H psi lost what the sweeps gained. We blamed the measuring. But timing each pass of `uccsd-32` on one rank gave another picture, in core-nanoseconds a double:

| | Columns' own terms | Between the spins | Rows' own terms | All |
| --- | --- | --- | --- | --- |
| The whole circuit's plan | | | | 152, 161 |
| The even tour | 53 | 87 | 70 | 199, 211 |
| **One whole pass** | | | | 171, 175 |

The usual plan for one rank applies the rows' own terms in the bases between the spins, where their turns and trips are free. The even tour had to keep them apart, to measure each part by itself.
With nothing to send, the odd half of H psi is cheaper than that. So one rank now applies all of H, and measures <H psi| r⁺ s - s⁺ r |psi> in the last trip of each side, which has both vectors in the cache anyway.

Only that difference is needed, so both of its terms now share one store of the sums. That also saves two of four such measurements on several ranks. Its gain alone was not timed.

Processor seconds of a step on one thread, with the runs side by side on a crowded machine. Energies agreed to 3e-15.

| | Release 0.4.1 | `--storage sector` | `--storage even` | Gain over 0.4.1 |
| --- | --- | --- | --- | --- |
| `uccsd-30` | 14.5, 14.7, 14.7 | 12.1, 13.2, 13.5 | 10.8, 11.5, 11.9 | 1.28 |
| `uccsd-mp2-30` | 24.6, 23.8, 23.8 | 21.2, 20.1, 20.8 | 19.4, 18.9, 19.0 | 1.25 |
| `uccsd-32`, by `auto` | 64.8, 65.3 | | 46.3, 49.3 | 1.36 |

On 32 threads the step's tables, which one thread makes, would take back the gain at 30 qubits. So `auto` still starts at 2^27 determinants, and compares both plans.

**Memory.** The tour needed 6% more at 40 qubits. Falling back to the whole circuit's plan on small machines worked, but would have made a run's bits depend on its machines in a new way, so we removed the need instead.

| Cause | Change |
| --- | --- |
| The forecast charged half storage's 560 bytes for each of n⁴ integrals | We traced 190 at 16 orbitals and 280 at 20, and charge 320 |
| Measuring takes whole copies of borrowed panels, where the blocks take parts | Those rounds are half as large. Half of the threads may then idle while panels are measured, which we count at 1% of H psi |

## Point groups

Even storage ignores labels, so it stores the plain sector. Forecast seconds and GiB a rank, for 40 qubits on the 32 machines below, without a grid:

| Group's order | One irrep | Even storage |
| --- | --- | --- |
| 2 | 14.3, in 10.4 | 12.7, in 21.3 |
| 4 | 7.0, in 6.3 | 12.7, in 21.3 |
| 4, perylene | 10.2, in 6.3 | 17.3, in 21.3 |

It wins only for order 2, by 11%, and in twice the memory. So `auto` keeps the irrep. A basis that mixes irreps would need their room during a stop. Bases within each irrep cannot span the pairs between them.

## Measured

Four network namespaces with links of 20 Mbit/s, 24 qubits, `--storage sector` against `--storage even`. The machine was heavily loaded, and each time is the median of two steps. The wire's time is that of the busiest link's bytes.

| Circuit | MB sent | Wire, s | Step, s |
| --- | --- | --- | --- |
| `uccsd` | 73.3 → 59.6 | 7.4 → 5.9 | 11.7 → 8.6 |
| `uccsd-mp2` | 399 → 363 | 39.2 → 37.6 | 58.7 → 53.7 |
| ADAPT-VQE's first 355 angles, at their trained values | 72.0 → 49.5 | 7.4 → 5.1 | 12.3 → 7.3 |

At 28 qubits, `uccsd` on four ranks sends 622 MB in place of 957.
On the three circuits of the table, the energy agreed within 4e-13 and every derivative within 6e-14 with a NumPy adjoint around PySCF's H psi. The first two had random angles of about 0.3 for that.

## Forecasts

`qshard plan` on 32 machines, without marks for the adjoint. Nothing of this size was run.

| Circuit | Each machine | TiB sent | Seconds a step | GiB a rank |
| --- | --- | --- | --- | --- |
| `uccsd-40` | 64 cores of speed 0.67, 30 Gbit/s | 2.80 → 2.04 | 33 → 25 | 21.5 → 22.9 |
| `uccsd-mp2-40` | The same | 11.6 → 10.6 | 136 → 125 | |
| `uccsd-44` | 192 cores, 200 Gbit/s | 34.6 → 19.3 | 74 → 54 | 292 → 307 |
| `uccsd-mp2-44` | The same | 114 → 101 | 214 → 198 | |

With [marks](kept-states.md) as well, the four forecasts are 21, 94, 51 and 186 s.
The doubles of `uccsd-mp2` come in no useful order, so its sweeps send 40 of 43.5 vectors, and this changes little.

GB sent in a step of the pinned circuits (`tests/compiler/rank_counts.json`):

| Ranks | 16 | 32 | 64 | 128 | 256 | 512 |
| --- | --- | --- | --- | --- | --- | --- |
| `uccsd-34`, before | 37 | 40 | 51 | 63 | 75 | 131 |
| With even storage | 17 | 18 | 22 | 30 | 41 | 71 |
| `uccsd-44`, before | 31,059 | 32,279 | 32,629 | 33,300 | 41,697 | 53,551 |
| With even storage | 13,585 | 14,244 | 14,314 | 14,845 | 20,049 | 25,153 |

Every count sends about half, with the same kinds of passes. But the tour is now most of the bytes, so one more stop shows more: two doublings of `uccsd-34` cost 1.37 and 1.39 times, where we want 1.3. A later search for stages took `uccsd-44` on 256 to 18,732.

With the shortest tours that annealing finds, both would still cost 1.35. From 64 to 256 ranks, the tour goes from 4.1 vectors to 6.5. The sweeps go from 0.5 to 2.2, since the last doubles need ten local rows of the 17.

## What remains

- Singles that come first. The state is then dense from the start. Moving them to the end would turn each double into a sum of many.
- Several starts of unequal parity, such as a ground state and a single excitation. Each has a parity, but the plan stores one value.
- [A penalty on the spin](spin-penalty.md), unless both spins share their singles' angles.
- The variance, `exact` and the screening of the pool, which need all of H psi.
