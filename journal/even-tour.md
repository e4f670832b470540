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
| Anneal the legs of tours with more than three stops ([patch](even-tour/shortened_legs.patch)) | 1 to 6% fewer bytes a step from 128 ranks on, for 0.4 s of planning. It removed no step between rank counts | Dropped |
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

Every count sends about half, with the same kinds of passes. But the tour is now most of the bytes, so one more stop shows more: three doublings cost 1.35 to 1.39 times, where the test had allowed 1.3.

## What remains

- Point groups, since a label rules out rotated bases. They keep half storage and its separate density tour.
- Singles that come first. The state is then dense from the start.
- A penalty on the spin, which also rules out rotated bases.
- The variance, `exact` and the screening of the pool, which need all of H psi.
