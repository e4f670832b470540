# A million shots without sorting them

## Problem

Each basis state arrives as a Poisson process seeded by its index, and the first arrivals are the samples. That
makes them the same on any ranks. But a million shots of `ladder-16` on 2 ranks cost 15 training steps: the
arrivals were sorted twice by `np.lexsort`, sent to every rank with their times, and sent to the caller as
8-byte indices, only to be counted.

## Options

| Option | Result |
| --- | --- |
| Binomial draws down a tree of partial sums | Not built. It would cost little for each shot, but every seed would give other samples |
| Sort integers that hold a rounded time above a position, and sort the ties again | 0.02 s for a million. Kept for ordered samples |
| Threads append arrivals 512 at a time, not one atomic addition each | Kept. With the row above, a call went from 0.55 to 0.24 s |
| **Count early arrivals where they are** | Chosen for counts: 0.05 s, or 2.7 steps |

Arrivals before the time `shots - 10 sqrt(shots) - 50` are among the first `shots`, but for a chance of 1e-20.
Each rank counts those itself. Only the 20,000 or so after that need an order.

The counts of a seed were compared with the released version's, and are equal. What remains is probably the
logarithm that each arrival needs, which is in software so that all machines agree.
