# The full vector's sweeps send only what the gates have reached

## Problem

A circuit starts from one basis state, and gates whose flips span r of n dimensions reach 2^r
amplitudes. The exchange already leaves zeros out, and yet the first remap cost as much time as any other:

- In the adjoint sweep H psi is dense and psi has rounding residue, so both travelled whole.
- The first stage made qubits global that no gate had flipped. So the whole state lay on one rank, which ran
  that stage's gates alone, and then sent its whole shard over one link.

Volumes below are in vectors, for both sweeps together: all ranks' bytes / the busiest link's, in either direction.

## Three changes

**Drops.** Outside the span of the gates that are still to be undone, neither vector can affect a derivative. A drop pass zeroes
them before a remap. The span does not depend on the angles, so an angle of exactly 0 keeps its derivative.

**Spreading.** The first stages are cut anew, with global parities *inside* the span. Working backwards, each new stage takes as many gates
as fit r - g dimensions, until what is left is small enough for one rank. This happens in the Pauli frame, so it serves stages of qubits and of parities.

**An opening.** A first stage that leaves only s qubits unflipped holds more gates than one that leaves g. Its remaps cost 2^-s each, and it can save a whole
remap later. The stage search runs once more for each s of 8, 6, 4, 3 and 2, with a 32nd of its effort.

Counted at 38 qubits on 512 ranks, with stages of qubits only ([code](reached-amplitudes/counts.py)). `halves` is `ladder` with no gate across the middle.

| Circuit | Before | Drops alone | Drops and spreading | Spreading and an opening, no drops | All three |
| --- | --- | --- | --- | --- | --- |
| `ladder` | 9.89 / 11.79 | 6.12 / 11.79 | 6.13 / 6.13 | 10.03 / 10.03 | 6.13 / 6.13 |
| `su2-linear` | 2.00 / 2.99 | 0.01 / 2.99 | 0.04 / 0.04 | 8.00 / 8.00 | 0.07 / 0.07 |
| `halves` | 2.00 / 2.99 | 0.01 / 2.99 | 0.01 / 0.01 | 4.00 / 4.00 | 0.01 / 0.01 |
| `su2-circular` | 55.87 / 56.87 | 53.88 / 56.87 | 53.88 / 53.88 | 57.81 / 57.81 | 53.83 / 53.83 |
| `scramble` | 61.79 / 62.79 | 59.80 / 62.79 | 59.81 / 59.81 | 63.77 / 63.77 | 59.80 / 59.80 |

Drops cut the total and do nothing for the busiest link, which decides the time. Spreading without drops is worse than neither, since each added remap is dense in the
adjoint. The opening gains nothing in this table, and we nearly took it out. But whether the plain search's second stage leaves qubits unflipped is luck. This is the price of a sweep
(`sweep_cost`, in whole remaps) without and with an opening, at a search effort of 2^28:

| Global bits | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ladder-38` | | | 1.36, 0.93 | 1.86, 1.01 | 1.95, 1.95 | 2.05, 2.01 | 2.58, 2.02 | 2.96, 1.98 | 2.48, 1.95 | 3.16, 2.13 |
| `ladder-28` | 1.90, 1.59 | 2.53, 2.38 | 2.83, 2.77 | 3.76, 3.15 | 4.09, 4.09 | 4.39, 4.20 | | | | |
| `su2-linear-26` | 0.12, -0.39 | -0.02, -0.02 | 1.13, 0.59 | 1.61, 1.43 | 1.74, 1.74 | | | | | |

Committed steps on 8 network namespaces with one core each and links of 1 Gbit/s, on a busy machine (`benchmarks.limited_links`, medians of 3):

| Step, s (busiest link's time, s) | Before | Drops alone | All three |
| --- | --- | --- | --- |
| `ladder-24` | 4.59 (2.72) | 4.39 (2.48) | 4.33 (2.49) |
| `su2-linear-24` | 5.77 (3.30) | 4.97 (2.83) | 5.27 (2.89) |

At 24 qubits these circuits are 50 and 25 layers deep, so the first remap is a small part of a step. Steps varied by up to 14%, so this shows the drops' gain and not the spreading's,
which needs many ranks. Without a slow link, `ladder-26` on 2 and 8 ranks varied by 40% between runs, and showed no difference beyond that.

On 8 ranks over TCP, `ladder-26` and `su2-linear-26` sent 15.8 and 8.1 vectors a step, just as counted.

## One price for all stages

Stages were compared by their number, and then by all ranks' bytes. `sweep_cost` now counts the busiest link. It adds two trips through
memory and the waits for each remap, and credits gates that run on part of a shard. Small states therefore keep their plain stages.

This reversed one choice. `excite-38` as a full vector keeps both spins' parities, and stages of parities found 45 remaps instead of 59 by making those two global.
But then three ranks in four hold only zeros. With 59 remaps of a quarter each, the busiest link carries 15.2 vectors forwards instead of 45.
At first we priced the mean of the busiest link and the average one. That kept `excite-26` on two of 8 ranks, with 60.6 vectors on their links in a step instead of 45.0.

## What went wrong

- **The placement undid it.** It sees only tiles, and Belady's rule makes global the axes that are needed last: the unreached ones. So early passes store their `global_axes`.
  A conserved parity is never reached, so then all passes must. We missed that while we looked at the total alone: `excite-38` had 167 vectors on the busiest link, and has 54.
- **A skipped tile moves nothing.** The adjoint skips tiles outside the span, while the pass changes what the axes mean. What lam still holds there ends outside the span that was last
  kept. A later drop reads only the rows in which it expects something, so what it missed would have depended on the layout. Each such pass now widens `reached` by its tile,
  and the tests assert the zeros that every pass claims.
- **Tiles can be too wide.** A subspace becomes a set of axes only once later tiles have spanned enough. In 24 random circuits, two had tiles of one or two more axes than with plain stages, and in one a
  stage found only 4 of its 8 global axes. So the planner looks at the finished passes, and falls back to plainer stages if shards could not be halved twice. That took a second try for 1 of 197 random circuits with shards of 16 bits or more.
  On shallow chains it is the other way round: with plain stages, tiles of `su2-linear` on 34 qubits with 2 or 4 layers filled the whole shard, and spread ones leave 13 bits.
- **Flags are not free.** A chunk that is not all zeros carries a flag for each double, a 64th of its size. That doubles a remap at s = 6, and `su2-linear` sent 0.28 until the price knew it and s = 8 was tried.

We also slid each stage's gates as late as they go, and searched from the end, to make the opening small. For `ladder-38` the plain stages, at a low effort, then left 2 qubits unflipped before
the last three stages, the search from the end 4, and a forward search with an opening 6. So neither was kept.

## Spare memory for copies of psi: not built

If psi is kept at a stage's end, only lam has to travel back. Two vectors must stay enough, with the same bits, and that leaves two designs.

| Design | Saves, in vectors a step | Without the spare memory |
| --- | --- | --- |
| One copy of the final psi, for the last leg of H's tour | At most 1: of 15.0 for `ladder-38`, 9.0 for `su2-linear`, 32.8 for `su2-circular`, 52.3 for `scramble`, and about 13 for UCCSD and LUCJ | Nothing changes |
| One more for each dense remap of the sweep | 2 more for `ladder`, none for `su2-linear` | A kept psi has other bits than an undone one, so each must be computed again from the start. With F dense remaps that sends F(F - 1)/2 instead of F: 28 for 8 on `su2-circular` |

The second makes every run without the memory slower, or its bits depend on the machine. It also loses the check that psi returns to its basis state, which alone sees small damage.

The first costs half as much memory again, and three trips: to copy, to restore in the new layout, and to check the psi that was not sent back. At 25 Gbit/s the forecast has `ladder-38` computing for 33 s
and sending for 23 s, and `su2-linear` for 55 s and 28 s, so the floor of a step would rise. On the measured `ladder-24` above, 1.75 vectors less gained 4.4%, so this leg's 0.88 or less would gain about 2% before those trips.
Only on links so slow that nothing else counts does it approach 7 to 11%. The tour would also have to give each rank its old shard, and not just the old global qubits. These are projections: no copy was ever run.
