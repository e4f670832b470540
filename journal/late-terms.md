# Lowering the floor of a sharded step

**Problem.** At 40 qubits on 32 machines of 64 vCPUs and 30 Gbit/s, [a link that never idled](busy-wire.md) would still have missed the targets for `uccsd`, `lucj` and `uccsd-mp2`.
Bytes are counted here in *vectors*: what the busiest link sends, over the fullest rank's part of one state. One takes 2.8 s there, or 5.6 if the state is complex.

## The least bytes

| Family | Forward | H psi: tour, panels | Adjoint | Before | Now | With copies of psi, counted | Their memory a machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `uccsd` | 2.5 | 3.9, 1.8 | 4.9 | 13.1 | 11.3 | 8.8 | 23 GB |
| `lucj` | 2.0 | 3.9, 1.8 | 3.9 | 11.6 | 9.7 | 7.8 | 37 GB |
| `uccsd-mp2` | 14.7 | 3.9, 1.8 | 29.3 | 49.6 | 47.8 | 33.2 | 138 GB |

A tour cannot have fewer than three stops, since some term touches a global orbital of each of any two. 45 steps an hour of `uccsd-mp2` would need about 29 vectors.
**Nothing that we found reaches that, even with unlimited memory.**

## Late terms

UCCSD and LUCJ end with an orbital rotation of each spin, and a spin swap between the two. The rows' own terms commute with the columns' rotation, and so add nothing to its derivatives.
The adjoint undoes that rotation on a lam that lacks them, swaps, and adds them while they are terms of the columns. No panels are borrowed.

| Where they go | Verdict |
| --- | --- |
| Two more phases, and H's phase without them. Our first design | ADAPT's pool and all other readers of H psi would silently get a part of it. Remaps do not overlap across phases |
| A pass inside the adjoint. H keeps its own pass for them, as its last, and only a gradient skips that | Chosen. It runs in slices while the swap arrives |

**Checks.** The pass measures lam's sum and square in memory, before and after. The sum's change must equal what the kernel added, as in H psi itself, and the square's change joins the check at the end.
Tolerances still follow the length of the whole H psi. The variance is lam's square just after the pass, since the undone rotation keeps lengths. So asking for it changes no bit of a gradient.
That would be false for passes that leave part of lam alone, as those with unflipped rows or kept parities do. Such plans get no late terms, and nor do those whose H needs signs first, or is refilled.

**Planning for it.** The search ended with the right swap only by luck. If both spins end with a rotation that mixes more orbitals than are local, the columns' one is now taken out,
and the rest is planned to end transposed. That adds no search. Vectors, by [counts.py](late-terms/counts.py), with only rows global:

| Workload, ranks | Before | Where the search allowed it | Planned for |
| --- | --- | --- | --- |
| `uccsd-26`, 2 | 6.96 | 6.96 | 5.81 |
| `uccsd-28`, 4 | 10.98 | 9.52 | 9.67 |
| `uccsd-28`, 12 | 23.49 | 20.62 | 20.72 |
| `uccsd-28`, 16 | 14.24 | 12.49 | 12.69 |
| `uccsd-32`, 31 | 17.92 | 16.07 | 16.07 |
| `uccsd-32-water`, 16 | 11.31 | 8.90 | 8.35 |
| `uccsd-pennylane-30`, 8 | 14.37 | 14.37 | 12.15 |
| `uccsd-mp2-28`, 8 | 70.46 | 70.46 | 68.60 |
| `lucj-28`, 12 | 12.96 | 10.18 | 10.18 |
| `lucj-28-water`, 8 | 12.82 | 11.08 | 9.16 |
| `lucj-32`, 16 | 11.04 | 9.29 | 9.29 |
| `uccsd-nature-26`, 8, which ends with doubles | 20.27 | 20.27 | 20.27 |

On 12 ranks, 1.1 of the gain has another cause. Twice the planned shards made the adjoint begin with a remap, though its first stage touches no row. It now takes the last stop's global axes.
Our first version lost 1.0 on `lucj-40`: a small tile was padded with a row, which kept the stage from running at the tour's first stop.

## What did not help `uccsd-mp2-40`

| Attempt | Result |
| --- | --- |
| The best global axes for each gate of a given order, by dynamic programming over all 15,504 sets, in turn with annealing the order among commuting gates ([stages.py](late-terms/stages.py)) | The price of the stages with a full state fell from 12.23 to 11.86 at best, in minutes. We had expected 10%. Not adopted |
| Three global rows and two columns, so that both spins' weakest orbitals can be global | 50.3 vectors against 47.8 |
| Half storage | 7% less on the wire, and 28% more arithmetic: no gain in the forecast. The exchange already leaves out the half that doubles cannot reach |
| Gates that act on nothing | It has none, since each excitation acts on the reference. [`fabric` gains 10%](idle-gates.md) |

[Narrowing](narrowing.md) is all that it gained beside late terms.

## A copy of psi: not built then

[kept-states.md](kept-states.md) has what was built later.

The adjoint sends psi back along the way that it came, so a rank could keep what it had. Each vector of memory saves one vector on the wire. But the copy differs from the undone psi in its last bits, and a
run must keep its bits when lost ranks leave no memory spare. These were weighed on paper:

| Design | Without spare memory | Verdict |
| --- | --- | --- |
| The plan requires the copies | The run is refused | It breaks the promise of two vectors, and a handover would carry up to eight times as much |
| The plan says "psi is as the forward sweep had it", at each remap | The sweep is run again up to there. For `uccsd` that sends 3.2 vectors to save 2.5, and for `uccsd-mp2` about 100 to save 7 | Sound for `uccsd` and `lucj`, which meet their targets without it. The discarded psi needs a check of its own, since it no longer returns to the start |
| The wire carries only the low bits in which the two differ | Whole amplitudes are sent | No bit changes. But the adjoint must mirror the forward sweep's layouts, which it does not, and small amplitudes differ in most of their bits |
| Gates that can be undone exactly, by lifting on a grid | psi is undone as now | New arithmetic in every gate kernel |

The second has a case that needs no memory. `lucj` reaches its first full swap with 0.05 vectors and 1.5 s, and computing that again would save 0.97 vectors, or 5 s of 55. It is the next thing to try.
