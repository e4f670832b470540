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
search found without being told of them, and the same 70 lines serve the circuit, the Hamiltonian's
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
ranks, and the three inner ones are fitted in between. The ranks with nine shards come last, so that
the other 503 hold aligned groups of eight, for whom an inner remap sends nothing. Both ways are
costed for each shard count and the cheapest is taken.

For `ladder-38` planned on 512 ranks and placed on 511, in units of a rank's part of one vector:

| Placement | Average rank | Busiest rank |
| --- | --- | --- |
| 512 ranks | 26.4 | 26.4 |
| 511, all twelve bits chosen together | 37.3 | 66 |
| 511, nine outer and three inner bits | 26.8 | 67 |
| planned afresh for 511 | 34.6 | 40 |

The busiest ranks are the eight whose runs straddle two aligned groups, and no choice of bits helps
them: the Hamiltonian's tiles fill 24 of 26 local axes, so nearly every pass changes an inner bit.
A spare machine is the cure.

## Keeping busy bits inside a machine

Of the axes that a remap makes global, those needed soonest take the lowest global bits, which lie
inside a machine. We also tried treating all of a machine's bits as inner ones. With 2 or 8 ranks a
machine it never won; with 32 it saved 15% of `scramble-38`'s network traffic (65.1 to 55.6 volumes)
for 88 remaps instead of 49, and nothing on `ladder`. Stages are searched to use every local qubit,
so there is little slack to find. We dropped it.
