# Two plans: arithmetic and placement

## Problem

A run must keep its bits when a machine is lost and its shards move. But a good schedule depends on
the rank count, and any change of schedule changes roundings.

## Options

1. Make arithmetic independent of any schedule: gates in file order, every product summed exactly.
   It forbids reordering commuting gates, which is what takes `ladder` from 96 remaps to 4.
2. Keep the rank count fixed and wait for a spare. A lost machine then stops the run.
3. Fix the arithmetic once, in terms of axes, and derive the data movement from it again for each
   rank count.

## Choice

Option 3. What made it small was to let a pass tell the placement just three things (`Pass` in
`planning/layout.py`): the axes that it needs inside a shard, those that it needs at the lowest
bits, and whether it streams. The placement knows nothing of gates or Pauli terms. It is Belady's
rule on those masks: keep the global axes for the longest run of passes, then evict the axes that are
needed latest. That is optimal for the number of remaps, so it rediscovers the stages that the
search found without being told of them, and the same 90 lines serve the circuit, the Hamiltonian's
covering layouts, and any later rank count.

Any pass that finds the wrong axes at its lowest bits gets a shuffle inserted. So a planner that
chains its passes badly is slow, never wrong.

## Complex numbers are one more axis

A complex state of n qubits is a real vector of n + 1 axes, and the extra axis is never global.
Remaps, shuffles, digests and files then have one element type and one code path, and a real
Hamiltonian treats the imaginary axis as a spectator.

## Rank counts that are not powers of two

511 ranks need 4,096 shards to be even, so three more global bits. Choosing all twelve together
would end a stage whenever any is needed. Instead the nine outer bits are placed exactly as for 512
ranks, and the three inner ones are fitted in between.

At first every rank held one run of shards, with the nine-shard ranks last, so that the other 503
held aligned groups of eight. The average rank then sent 1.5% more than on 512 ranks, and we took
that for success. But a step waits for the busiest rank, and the eight that straddled two groups
sent 2.5 times as much. The Hamiltonian's tiles fill 24 of 26 local axes, so nearly every pass changes
an inner bit. We concluded that only a spare machine could cure it, which was wrong.

Plans for 512 ranks, placed on 511. What the busiest rank sends, in units of an even share of one
vector, and in brackets the remaps, those in memory included:

| Placement | `ladder-38` | `scramble-38` | `excite-38` |
| --- | --- | --- | --- |
| 512 ranks | 26.6 (16) | 76.5 (49) | 190 (126) |
| Runs, all twelve bits chosen together | 66.1 (54) | 130 (90) | 365 (255) |
| Runs, nine outer and three inner bits | 65.9 (68) | 138 (124) | 337 (350) |
| The same, with inner changes merged into outer remaps | 59.0 (58) | 124 (104) | 320 (297) |
| The same, and each inner bit kept longer than the one below | 55.9 (58) | 114 (106) | 310 (345) |
| **Home groups and guests**, merged | **37.6** (58) | **95.6** (104) | **240** (297) |
| Guests, and each inner bit kept longer | 37.6 (58) | 95.1 (106) | 244 (345) |

**Why runs cannot do it.** The extra shards push each next rank one further out of line, so whatever
the bounds, some rank is off by three or four. A change of the lowest inner bit unpairs one of its
nine shards, but the highest unpairs seven. That suggests keeping the highest bit longest
([two-plans/nested.py](two-plans/nested.py)). It gained 5%, where 32% was needed. An orbital is in half
of a layout's tiles and a stage uses every local qubit, so even the highest bit must change in every
layout and stage. Holding one axis idle instead means planning for 1,024 ranks, with a remap more in
every step, for a failure that may never come.

**Guests.** If the survivors keep their groups and eight of them take one shard of the lost rank each,
any inner remap sends at most 7/8 of one shard. We had ruled this out because kernels, files and
manifests assumed one run. It took one defaulted field, `Ownership.home`, and no change to a kernel:
a sweep is called once for each of a rank's two stretches. Only streams pair blocks across the two.
We meant to deny guests to plans that stream, until a test showed that five random terms of weight
three already stream.

**What is left.** The ninth shard costs 12.5%. The inner remaps cost every rank 42 more trips through
memory, which the forecast puts at 6 s beside 45 s of other arithmetic. Home groups could skip them
only by running another program than the guests. When a remap takes away axes at the lowest bits and a
shuffle is due after it, the shuffle now goes first, which spares the two that such a remap makes.

**Planning for the outer bits.** A run that starts on 1,000 ranks is planned for all 13 global bits.
With guests it could be planned for 10. That cut the busiest rank's volume (`ladder` 52 to 41,
`scramble` 121 to 101), but the forecast step gained only 4 to 5%, and `excite` lost 50% to its 347
remaps instead of 182. At 3, 6, 7 and 48 ranks it lost as well. We left it.

**Small shards.** Below 2²⁶ doubles the Hamiltonian may leave just one bit of headroom
([hamiltonian-layouts.md](hamiltonian-layouts.md)), and a lost rank then adds 50% to another's load.
We timed its passes and shuffles on one shard and one core (CPU time, best of three):

| Plan | One bit | Two bits | Three bits | Busiest rank after a loss |
| --- | --- | --- | --- | --- |
| `ladder-28` on 8 | 3.65 s | +6% | +9% | 29.2, 26.4, 26.6 volumes |
| `ladder-30` on 64 | 2.39 s | +7% | +7% | 47.0, 34.4, 34.4 |
| `ladder-30` on 256 | 0.67 s | +13% | +30% | 67.0, 56.7, 50.4 |

Every step would pay that, for a gain in the few steps before a machine returns, at sizes where memory
is no concern. So the rule stays.

## Keeping busy bits inside a machine

Of the axes that a remap makes global, those needed soonest take the lowest global bits, which lie
inside a machine. We asked how far that rule is from the best, with two searches
([two-plans/cheapest.py](two-plans/cheapest.py)). One finds the best position for every incoming axis
over the whole step, exactly. The other is a beam search over the axes that name a machine, as if
remaps within machines were free. Volumes between machines, for 2 / 4 / 8 / 32 ranks on each:

| | The rule | Best positions | Beam search | Now |
| --- | --- | --- | --- | --- |
| `ladder-38`, 512 | 26.3 / 25.5 / 24.1 / 19.4 | the same | 26.3 / 25.5 / 24.0 / 19.1 | as the rule |
| `scramble-38`, 512 | 76.0 / 75.1 / 73.2 / 66.0 | 76.0 / 75.1 / 73.2 / 65.9 | 76.0 / 74.6 / 70.8 / 56.9 | 76.0 / 75.1 / 73.2 / 57.6 |
| `excite-38`, 512 | 188 / 185 / 178 / 150 | 188 / 185 / 178 / 145 | 188 / 184 / 175 / 134 | as the rule |
| `ladder-30`, 64 | 23.6 / 22.1 / 19.2 / 10.0 | the same | 23.4 / 21.8 / 19.0 / 10.0 | as the rule |
| `scramble-30`, 64 | 75.4 / 71.9 / 65.2 / 31.0 | the same | 73.6 / 69.1 / 59.0 / 26.5 | 73.6 / 69.6 / 61.6 / 26.5 |

Positions have next to nothing to give. A stage uses every local qubit, so a remap replaces nearly all
global ones, and swapping six bits costs 98% of what nine do. The rest comes from treating a machine's
bits as inner ones, which we had dropped once, when it saved 15% for 88 remaps instead of 49. With
inner changes merged into outer remaps it takes 74, and it is now one more candidate that the cost
decides on. It loses on `excite`: 6% less for 193 remaps instead of 126.

The large gain lies in the stages, which a placement may not change. Planned for 64 ranks, that is for
one rank on each machine instead of eight, `ladder-38` sends 17.7 instead of 24.1 and `scramble-38` 58.7
instead of 73.2. So the docs advise one rank a machine.

## Remaps that could not be dropped

`scramble-30` on 256 ranks takes 64 remaps and 98.4 volumes a step. The beam search above, run on all
eight global bits, finds no placement that sends less. Sixteen times the effort in the stage search
leaves its 28 forward remaps as they are, and 32 times (29 s) saves one.
