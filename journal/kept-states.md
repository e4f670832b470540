# Keeping psi for the adjoint

**Problem.** The adjoint sweep moves psi and lam, so the two sweeps send three times what the forward one does: 43 of 47 vectors for `uccsd-mp2-40`, and 42 of 51 for `scramble-38`.
Cloud machines have 4 GiB a vCPU, of which a job used about one. A copy of psi differs from the undone psi in its last bits, and a run must keep its bits where there is no room for copies.

**Decision.** psi is always undone. A rank that has kept the forward sweep's psi is sent only the low bits in which the two may differ. [The manual](../docs/internals/kept-states.md) has the mechanism.
It replaced *marks*, which were built first and saved more bytes, but broke three rules.

## First design: marks

The plan marked where psi is *as the forward sweep had it*. The placement took it from a copy, replayed it from an earlier one, or made a *journey*: the forward sweep again from the start. Only lam travelled. [marks.patch](kept-states/marks.patch) has the core of that code.
With ample memory the sweeps came within 0 to 7% of twice the forward one's bytes. On 8 namespaces of 250 Mbit/s, one step of `uccsd-28` took 3.87 s for 4.38, and one of `lucj-28` 6.73 for 8.04.

Forecasts in seconds, before there was a grid. Sectors are on 32 machines of 64 vCPUs and 30 Gbit/s, and full vectors on 512 of 16 vCPUs and 7.5 Gbit/s.

| Workload | No marks | Marks | Their memory, GB | The same plan without that memory |
| --- | --- | --- | --- | --- |
| `uccsd-40` | 24.1 | 20.4 | 15 | 25.6 |
| `lucj-40` | 56.0 | 48.0 | 39 | |
| `uccsd-mp2-40` | 124.8 | 93.4 | 166 | **2,687** |
| `ladder-38` | 89.3 | 80.7 | 9 | 93.4 |
| `scramble-38` | 494.6 | 449.8 | 35 | 596.8 |

| Rule | How marks broke it |
| --- | --- |
| Spare memory is never required | Without it the bytes grow with the square of the marks, and each direct pass took a journey of its own |
| Runs started alike are identical | Marks that suit any memory gained 2%. So they were chosen by the machines' size, which then changed the last digits |
| Damage above 1e-10 is detected | A discarded psi never returns to the start. Two random projections missed such damage about once in a thousand |

## Ways out

| Option | Verdict |
| --- | --- |
| Journeys that start at a kept copy | It helps with a few copies: 10 vectors for 14 with three, and 16 with two. With none it is still 91, and it mends neither of the other rules |
| Only marks whose fallback costs what the grid has gained, and more under an option | On paper about five of `uccsd-mp2-40`'s 17 remaps, so over half of its gain would need the option. One machine would pay for journeys too |
| Round psi to a grid at each mark, so that undoing and rounding again gives the forward bits | The grid must exceed the error of undoing, which follows the largest amplitudes. For a peaked state of 2^38 amplitudes that costs about 1e-8 |
| Send exact differences from a copy on the sender's side | Both sides need a copy, or a replay into a third vector |
| **Send residues, and let the receiver find the rest** | Chosen. The sender needs no copy. No plan depends on memory, no check changes, and there are no journeys, replays or groups |

It had been [turned down on paper](late-terms.md), because the sweeps' layouts differed and small amplitudes differ in most of their bits. Marks had since solved the first, and the grid cuts off the second.

| Question | Answer |
| --- | --- |
| How do few bits travel? | A residue is a small double, and the packer finds its step by itself. So the exchange is unchanged |
| The sender cannot know the distance | A bound for the worst case, 2^-37, would leave 20 of 40 bits. So the modulus follows the statistics of the grid and the distances of the last step |
| What if it is too small? | An exchange in place has then lost the value. Asking again for single blocks needs the sender's values, and a protocol inside the links' loops. The evaluation is repeated instead |
| A miss looks like damage | Honest ones come twice alike, as with the sums of H psi. So a miss costs two more evaluations, and damage is still reported |
| Which hash? | One that includes the index. With the plain checksum, two tiny values that land on each other's would cancel |
| Peaked states | One amplitude near 1 errs by about 2^-48, and would set the modulus of 2^34 others. So the few large values travel whole |
| A direct pass | The adjoint receives the partners as they are after the gate. Working that out from those before it divides by the cosine, so the forward sweep keeps the turned ones |
| Handovers | Copies of 166 GB take 44 s at 30 Gbit/s, and a notice has 30. They are dropped, and the rest of that step sends whole values |

## Measured

Megabytes that TCP carried in the third of three evaluations at nearby angles, on 4 ranks. The gradients had the same bits, and nothing was missed. In the first evaluation, with no distances known, the figures were at most 5% higher.

| Workload | Grid | Keeping nothing | Keeping all | Its forecast, for a dense random state |
| --- | --- | --- | --- | --- |
| `uccsd-28`, trained | Yes | 597 | 499 | 583 |
| | No | 899 | 823 | 758 |
| `lucj-28`, trained | Yes | 960 | 817 | 907 |
| `ladder-22` | Yes | 322 | 247 | 253 |
| | No | 428 | 344 | 349 |

Committed steps on 4 namespaces of 100 Mbit/s, three runs of one timed step each, in turn. They shared four cores with tests, on a machine that was three times overloaded, so the link's time is the firmer figure.

| Workload | Keeping nothing: link, median step, worst | Keeping all | Processor seconds of a machine |
| --- | --- | --- | --- |
| `uccsd-28`, trained | 12.2, 16.4, 19.4 | 10.2, 14.5, 16.1 | 3.17, 3.21 |
| `ladder-22` | 6.5, 7.7, 8.7 | 5.0, 7.2, 7.6 | 1.49, 1.62 |

On a machine that was twice overloaded, where a plain trip took about 2 ns a double, keeping took 2.1, reducing 2.3 and restoring 4.1. With a row's columns in random order they took 7.1, 2.2 and 8.2.
Restoring first took 5.4 and 14: the compiler made no vectors of a loop that gathers from one array and writes another. It now gathers 512 values first.

## Forecasts

Seconds by `qshard plan`, at the sites above, with a grid. One plan serves all three columns.

| Workload | 0.4.1 | Two vectors | 4 GiB a vCPU | Spare memory used, GiB | A rank lost |
| --- | --- | --- | --- | --- | --- |
| `uccsd-40` | 34 | 20.8 | 18.0 | 19 | 18.1 |
| `lucj-40` | 61 | 46.2 | 41.5 | 36 | 41.5 |
| `uccsd-mp2-40` | 136 | 106.8 | 86.0 | 127 | 91.8 |
| `ladder-38`, on a tour | 90 | 73.9 | 69.4 | 8 | 89.8 |
| `scramble-38` | 513 | 397.6 | 375.3 | 33 | 439.7 |

They gain 6 to 24%, where marks had gained 10 to 34% on unrounded values.

## Wrong guesses

- We took the adjoint's passes, reversed, for a valid forward sweep. The forward kernel needs groups of four registers where the adjoint has three, and the norm came out as 38. The steps are now grouped anew.
- We thought that residues needed the grid. A dense state's own last digits lie only about 17 bits below its errors, so it saves two thirds of psi without one. A trained molecule then saves much less than is forecast.
- We meant to force the forward sweep's order of global axes on the adjoint. Taking it only where that is free cost nothing and lost nothing, once a sector's tour came home in that order too: 14.3 vectors of `uccsd-mp2-40` for 11.8.

## Left

- A full vector on a rank count that is no power of two has excursions, and keeps nothing. Marks gave those up and gained 7% by it, but choosing between the two takes a second placement at every start.
- A full vector with a change of basis plans that and the circuit as one adjoint sweep, which cannot be mirrored.
- Copies are whole doubles, of which only the bits above the modulus are needed. Packed, half as many again would fit, which counts for `scramble`.
