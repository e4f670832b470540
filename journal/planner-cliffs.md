# Plans that stay cheap on more ranks

## Problem

Forecasts of release 0.4.1 did not fall smoothly with the ranks. `lucj-40` took 68 s on 128 ranks and 93 s on 256, and sent 2.4 times the bytes.
Each such cliff was a change from a split of the rows alone to one of both sides, which has no spin swaps, rotated bases or late terms. A plan took up to 228 processor seconds, and water on 1,024 ranks got none in 330.

`promising_splits` gave a whole plan only to splits with a good estimate, and that estimate came from the full vector's greedy stage search. It knew no swaps, direct exchanges or zeros.
For `uccsd-34` on 32 ranks it expected 11.4 vectors a sweep, where the plan sends 3.2. It also took H psi to send 7 vectors on any split of the rows, and 9 on any other. The truth is 4 to 12, and 9 to 21.

Bytes and steps below are forecasts, for 16 threads and 7.5 Gbit/s, unless they are called measured. A *vector* is the bytes of one stored state.
Processor seconds are from single runs on a machine with ten runnable threads a core, so they are rough, and on the high side.

## The estimate

| Option | Result |
| --- | --- |
| Always plan the rows alone as well | It removes the large cliffs, but adds 5 to 15 s, and up to 93. The estimate would still pick the wrong number of bits |
| The first rounds of the sector's own search, by their price | 5.0 vectors for that sweep. But the price includes waiting for peers, which made water's sweep on 9 bits 19.3 vectors where it sends 1.4 |
| The same search, with no price for waiting | Water fell to 3.3. But the real search does pay for waiting, and then sends more. So a split of 6 + 5 bits seemed near the best for water, and sent 80 GB against 15. `uccsd-34` on 512 ranks got 5 + 5 bits, and 223 GB against 186 |
| The real prices, and then only the bytes of what they choose | Chosen. It takes 0.5 to 3 s for a split |

The whole search sends 0.7 to 1.0 of what its first rounds do, and less for dilute sectors, so the estimate takes 0.7. H psi is counted from the lengths of the tours over the operator's own flips, or from a pair pass if that sends less.
Splits are searched only while they may be chosen, and a finer one is taken to send no less than a coarser one.

We first left the arithmetic the same for all splits. But whole plans showed rotated bases at 0.55 to 0.95 of the blocks' arithmetic, so a hopeless rival was planned for `lucj-40` and `uccsd-44`, at 10 s each. They now count 550 ns a double for 800.
We also took the best estimate of each kind at first. That gave `lucj-40` 8 bits on 64 ranks, and a fourth stop. The coarsest split near the best is right, since the placement can cut it finer and cannot join it.

At most two splits are now planned, where it was four. Half storage plans one.

## Each change by itself

| Change | Case | Before | After |
| --- | --- | --- | --- |
| The estimate | `lucj-40` on 256 ranks | 15.3 TB | 6.5 TB |
| | The same on 512 | 19.6 TB, 48.6 s | 8.6 TB, 24.4 s |
| | `uccsd-34` on 32 | 88 GB | 71 GB |
| Scratch counts only six global bits. It needs the new estimate to be offered the split | `uccsd-44` on 256 | 87 TB, 525 s | 53 TB, 330 s |
| A near tie goes to the split with less padding | Cr2 in 44 qubits on 256 | 552 GB stored, 10.4 TB, 57.8 s | 499 GB, 10.1 TB, 59.7 s |
| The shortest tour settles the families of terms for the others, and pairs of blocks are priced once | Planning Cr2 with 5 + 4 bits | 16 s | 10 s |
| The fullest rank's size is kept, and not counted again for each direct exchange | Planning water on 1,024 | 37% of the time | Nothing |
| A plan is placed once for all comparisons | Where half storage is planned | Three placements | One |
| Half storage is ruled out by its turning alone | Planning water on 1,024 | 12 s for a placement | Nothing |

**Scratch.** A thread of rotated bases holds 128 bytes for each string, and that had to be under 48 MiB or 1/256 of a shard. So 44 qubits lost them from 256 ranks on.
Comparing with the real memory would make a run's bits depend on its machines. But a thread's scratch does not grow with the ranks. With six bits, any square sector passes one of the two tests, and nothing changes up to 64 shards.
The price at 44 qubits is 1.4 GB for 16 threads, beside 20 GB of vectors on 512 ranks.

**Padding.** With labels, global columns store 9 to 19% more. The rows alone are up to 8% slower there by the planner's prices, and on 512 ranks send 10% more. We give that up, so that more ranks never store more.

## Old and new

TABLE

## Measured

One gradient of `lucj-28` at random angles, on 64 ranks of one machine, over TCP:

| | Counted by `plan` | Sent |
| --- | --- | --- |
| 0.4.1 | 4.789 GB | 4.793 GB |
| Now | 2.525 GB | 2.532 GB |

The energies differ by 9e-16, and the 642 derivatives by at most 3e-14. The machine was too busy to time the steps.

## What remains

- **Tours have steps of their own.** Nine global orbitals of 20 need six stops, where eight need four. So `lucj-40` sends 1.33 times as much on 512 ranks as on 256. Five stops cover all pairs only if 5/9 of the orbitals are local, and 11 of 20 just miss that.
- **34 qubits on 512 ranks.** Nine of 17 orbitals name only 511 shards, so the rows need ten bits, and ten stops. The pinned circuit then sends 1.73 times as much. A placement that left one rank idle would avoid it, and was not built.
- **Half storage still ends** at some number of ranks, where a small sector's size jumps. Every rank turns all the integrals, and the density matrices' tour grows quickly. Deciding once for all counts would cost water a factor of about three on one side or the other, for some megabytes a rank. Sharing the turning out was not tried.
- **Swaps with labels** were not tried. Cr2 no longer has a cliff without them, but its sweeps would send less.
- **Placing** now takes as long as planning for dilute sectors on many ranks. Most of it counts each direct exchange on each shard.
- We expected the search for blocks to dominate water's time, and meant to skip it where a pair pass must win. With the right splits it takes 1 s of a plan's 7, so that was not built.
