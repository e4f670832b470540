# One table of costs, and the fewest global bits

## Problem

On separate machines, exchange was 60 to 90% of a step, and the planner could not see it. It took as many global bits as
evened out the ranks, at a flat 7% for each bit: 128 shards for 31 ranks, and 4,096 for 511. A byte had seven prices in
seven files, from 4 to 17 core-nanoseconds a double, where 25 Gbit/s on 16 cores makes it 45. A new kind of pass had to
be entered in five files, and if it was forgotten in three of them it silently cost one trip, no bytes and no memory.

All volumes here are *vectors*: the bytes that all ranks send in a step, over the bytes of one stored state. They are
counted by the placement at 38 qubits (`python -m benchmarks.traffic`), before tours, direct exchanges or skipped zeros.

## The table

`placement/passes/table.py` has a row for each kind of pass, with no default in any column, and a test compares its keys
with the passes that a plan can store. Moving to it changed no forecast of `uccsd-38`, `uccsd-38-water` or `ladder-38`.

| Option | Why not, or why |
| --- | --- |
| Methods on the pass types | Those are the stored format, and lie below ownerships and routes in the layers |
| A class for each kind | As safe, and twice the lines |
| Rows of functions, with kernels named by strings | Chosen. Strings keep the client from importing every kernel |

The sweeps' own table stays apart, since `sweeps` lies above `placement`. A missing entry there was never silent.

## The price by itself

A higher price cannot help without other candidates: `uccsd-38` on 31 ranks was offered only splits of
7 + 0 and 4 + 3 bits, of which it took the better at either price, and `ladder-38` on 511 had one candidate.

The price is fixed, and not the cluster's. With a measured price, two runs started alike would round differently.

## Sectors

Every split with up to two bits more than the fewest was planned. Cost is the placement's estimate for 16 cores and
25 Gbit/s with no overlap, in seconds.

| Workload, ranks | Row + column bits | Fullest rank over the mean | Vectors | Cost |
| --- | --- | --- | --- | --- |
| `uccsd`, 31 | **5 + 0** | 1.15 | **27.5** | **40.1** |
| | 6 + 0 | 1.15 | 39.0 | 50.6 |
| | 7 + 0 | 1.01 | 52.2 | 58.8 |
| | 3 + 2 | 1.27 | 34.8 | 49.2 |
| | 4 + 3, as before | 1.09 | 37.9 | 47.6 |
| `uccsd-mp2`, 31 | 5 + 0 | 1.15 | 125.7 | 139.5 |
| | **3 + 2** | 1.27 | **94.5** | **118.6** |
| | 4 + 3, as before | 1.09 | 121.1 | 129.6 |
| `uccsd-nature`, 24 | 5 + 0 | 1.56 | 25.9 | 68.9 |
| | **6 + 0** | 1.11 | 34.7 | **64.9** |
| `uccsd`, 64 | **3 + 3** | 1.24 | **35.7** | 23.8 |
| | 4 + 3, as before | 1.10 | 38.9 | 23.7 |
| water, 16 | 5 + 0 | 2.75 | 20.1 | 1.44 |
| | **4 + 4** | 1.07 | 31.5 | **1.03** |

So "always the fewest" would be wrong: on 24 ranks one more bit pays, and a dilute sector needs four more. Planning every
split takes minutes, though. `compiler/splits.py` estimates each from a greedy stage search and the dealt loads, and at most
four are planned. [That estimate was later replaced](planner-cliffs.md).

The rule for choosing among those took three tries.

| Rule | Result |
| --- | --- |
| The fewest bits within 3% of the least cost | Once H was a tour, 5 + 0 beat 3 + 2 by 2% for `fabric` and `uccsd-mp2` on 31 ranks, and sent 17 to 19% more |
| The fewest bytes within 4% | It broke when a kernel's rate was corrected: rows alone then won by 5 to 9% |
| The least product of cost and bytes, within 10% | Chosen. A plan outlives its network, and most are slower than 25 Gbit/s |

Favouring bytes also put four shards on three ranks, which a stored run's repair showed. So no rank may hold over 1.4 times the mean, if any candidate manages that.

## Full vectors

The placement can cut a plan's shards into eight, and then only the overflow shards travel more. We expected that to win
always. It wins just below a power of two, and loses where a quarter of the shards overflow.

| Workload, ranks | Fewest bits: vectors, busiest link, cost | Even bits, as before |
| --- | --- | --- |
| `ladder-38`, 384 | 33.0, 39.5, 126 | **28.1, 31.9, 111** |
| 480 | **30.6, 35.6, 95** | 37.0, 40.1, 101 |
| 511 | **26.8, 37.8, 90** | 36.8, 42.4, 99 |
| 600 | **28.3, 33.1, 73** | 37.6, 39.3, 80 |
| 900 | 35.7, 44.3, 58 | 38.1, 42.5, 56 |
| 1,000 | **30.4, 40.7, 49** | 45.3, 51.7, 59 |
| `ladder-28`, 7 | 22.0, 26.6, 4.1 | **20.2, 22.2, 3.7** |
| 31 | **25.7, 33.7, 1.09** | 32.1, 35.7, 1.18 |

Both are therefore planned, unless the ranks are within a sixteenth of a power of two.

On 511 ranks, the eight hosts of overflow shards send about 5 parts more than the others, in some forty changes of the inner bits.
Belady's rule makes those changes fewest, not cheapest, so we tried two other searches. Taking the longest run for each byte gained nothing
(22.39 parts for `ladder-38` either way). A beam search over whole paths gained 0.8%, and lengthened the forecast step from 69.2 to 70.4 s. Neither was kept.

## The gain by itself

| Workload | Ranks | Before | After |
| --- | --- | --- | --- |
| `ladder` | 511, 1,000 | 36.8, 45.3 | 26.8, 30.4 |
| `scramble` | 511, 1,000 | 93.9, 107.9 | 76.6, 83.6 |
| `su2-linear` | 511, 1,000 | 25.2, 33.3 | 17.8, 20.9 |
| `su2-circular` | 511, 1,000 | 85.0, 96.0 | 71.7, 78.9 |
| `uccsd` | 31, 64 | 37.5, 38.5 | 27.5, 35.7 |
| `uccsd-nature` | 31, 64 | 48.1, 48.6 | 26.2, 35.8 |
| `uccsd-pennylane` | 31, 64 | 47.3, 48.7 | 40.0, 44.3 |
| `uccsd-mp2` | 31, 64 | 119.8, 122.7 | 94.5, 105.3 |
| `lucj` | 31, 64 | 40.4, 39.3 | 26.1, 34.2 |
| `fabric` | 31, 64 | 38.4, 39.3 | 31.1, 39.6 |
| `hva` | 31, 64 | 63.7, 64.8 | 56.2, 54.2 |

Nothing changes on 16 or 512 ranks. The later column is about 1.5% higher for a sector than it would have been: a remap's
blocks were taken to be in proportion to the shards that they go to, and are now counted exactly.
The price is memory. The fullest of 31 ranks holds 15 to 27% more than the mean, where it held 1 to 9%. If that does not fit, the placement still cuts finer.

## Counting what is sent

With the plan's proved zeros left out, most families were within 1.5% of the measured bytes at 26 qubits. Two kinds were not.

| Case | Counted, measured | Change | Then |
| --- | --- | --- | --- |
| N2 at 28 qubits, 4 ranks | 5.7, 1.4 | An operator's passes carry the parities that gates and terms share | 1.1 |
| `uccsd-pennylane-26`, 7 ranks | 19.2, 17.1 | The forecast lists the reachable states, up to a million | 17.6 |

In PennyLane's order the first 177 gates span half of the sector, and reach 0.1% of it. Linear invariants over the integers would not
prove that, since they end with the first gate that empties two of the leading orbitals. Listing is exact, but at 28 qubits on 8 ranks it ends too early, and
8% remain. Why N2 is now counted too low is not known. Its zeros may be clumped enough for some chunks to go dense.

## With tours, direct exchanges and skipped zeros

The targets in `benchmarks/traffic.py` were set on a hydrogen cluster of another geometry than the benchmark's own. On that one, all 36 cases met theirs,
`su2-linear` on 1,000 ranks only when rounded (11.2 for 11). With the benchmark's own circuits and a fresh seed (8141), these missed:

| Workload | Ranks | Vectors | Target | Before any of this work, with another seed |
| --- | --- | --- | --- | --- |
| `scramble` | 1,000 | 58.6 | 58 | 107 |
| `uccsd-nature` | 16, 31 | 14.0, 19.0 | 13, 17 | 21, 49 |
| `uccsd-pennylane` | 64 | 18.4 | 17 | 54 |
| `uccsd-mp2` | 16, 31, 64 | 28.9, 36.5, 42.4 | 26, 30, 33 | 86, 140, 143 |

The last column counts zeros too. Another molecule keeps other excitations: `uccsd-mp2` here sent 17% more from the start.
