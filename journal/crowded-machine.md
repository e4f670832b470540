# 256 ranks on 32 cores

## Problem

A `scramble-30` step on 256 ranks may take 1.5 times as long as on one rank. With AVX2 it took 1.54
times as long. On Zen 5 it was 1.62: 52.9 s against 32.6 (`92d058d`, second steps). Arithmetic seemed
the same on both, 32.4 s and 32.3, and the whole gap was 20.2 s of "exchange".

That label misleads when ranks outnumber cores. A rank that has finished a pass sleeps in the remap
while its neighbours on the core compute, so much of their arithmetic counts as its exchange. We took
each rank's CPU time around every action instead. Others used the machine, so only shares can be compared:

| Share of the CPU time | Before | After |
| --- | --- | --- |
| Passes (146, where one rank has 94) | 74% | 84% |
| Shuffles | 5.2% | 4.4% |
| Remaps, in user code | 15.8% | 10.2% |
| Remaps, in the kernel | 4.9% | 1.5% |
| Sleeps in remaps, a rank and step | 5,400 | 360 |
| Page faults in remaps, a rank and step | 48,000 | 15,000 |

## Low bits

The cost of a remap depends on which local bits it swaps. 256 ranks of 64 MiB on 8 cores, before any change:

| Swapped bits | ms | Of which kernel | Faults a rank |
| --- | --- | --- | --- |
| None: a plain trip | 127 | 3 | 2 |
| 15 to 22 | 181 | 49 | 255 |
| 10, 11, 16 to 19, 21 | 207 | 37 | 254 |
| 6, 7, 10, 13, 16, 17, 20, 22 | 357 | 126 | 1,020 |

The last row was typical of the adjoint sweep. Its runs are 512 bytes, and each peer's block lies on 8
huge pages. An axis that came in at bit 6 stayed there until it left again.

But a pass copies its tile back through a table, in which any order of the axes costs the same. So it
can sort them. CPU seconds over 8 cores in the remaps of the two sweeps, `scramble-28` on 64 ranks:

| Order of a tile's axes | Seconds | Faults a rank |
| --- | --- | --- |
| As they came | 7.55 | 22,400 |
| By their next use | 5.27 | 9,600 |
| By when they next go global | 4.79 | 5,500 |

The middle rule needs no rank count, and we hoped that it would also speed up the next pass, whose tile
would lie in longer runs. It did not (28.9 s in passes against 28.8). We chose the last. In `scramble-30`
the lowest swapped bit is now mostly 13 to 17.

The order is a field of the pass, although it changes no rounding. Everything that follows a layout
already asks the pass for it, and so needed no change. The price is that stored plans do not gain, and
that the order suits the first rank count best.

Our first version changed the residue that the adjoint leaves in psi. Tiles that are known to be zero
are skipped, and so were not reordered; in the adjoint they hold rounding errors and parts of lam. What
lay where would have depended on the layout. Passes that skip tiles now keep their order.

## Waking

Each rank of a pair used to swap half of their blocks. So every rank that arrived woke all that were
waiting, each for 128 KiB of work, and both sides mapped the other's page and unmapped it at once.

Now either rank may claim a batch of up to 1 MiB. The later one usually does the whole pair, and a
sleeper is woken once, when its last batch is done. It is still woken to help if a pair has several
batches, or if the machine has a core for every thread: otherwise the last rank would do twice the
work alone. One `madvise` unmaps 16 pages, of any peers.

| Bits 15 to 22, as above | Trips | Kernel, ms | Sleeps | Faults |
| --- | --- | --- | --- | --- |
| Halves | 1.43 | 49 | 16 | 255 |
| Claims | 1.16 | 22 | 1 | 128 |

A peer can now finish a pair, and label its next remap, before this rank has looked. So a foreign label
counts as damage only while the pair has unswapped batches. Bytes are credited to the rank that owned them.

## In a whole step

Seconds of the three steps after the first, at `b5a5744` on Zen 5, in the order in which they ran. Less
than one core was busy with anything else, except as marked.

| Workload | Ranks | Seconds |
| --- | --- | --- |
| `scramble-30` | 1 | 75.7 (12 cores busy), 49.6 (4 busy), 43.4 |
| | 256 | 56.3, 43.8, 44.2 |
| | 1 | 28.6, 28.4, 28.6 |
| `ladder-30` | 1 | 11.0, 10.9, 11.1 |
| | 256 | 13.7, 13.8, 14.7 |
| `scramble-30` | 256 | 59.9, 62.9, 58.0 |
| | 1 | 29.2, 39.5, 41.2 |

`ladder-30` is at 1.26. For `scramble-30` the machine changed its speed by 40% from one minute to the
next, presumably with the other guests of its host. The fast steps give 44.0 against 28.6, or **1.54,
which still misses the target**. The slow ones give 59 against 41, or 1.43. The figure of 1.62 before
came from one pair of steps, so the gain on this machine is no better known than that.

On a machine with AVX2 only, the first step on 256 ranks, alternately:

| | Seconds, without allocation |
| --- | --- |
| `92d058d` | 176.2, 164.8, 165.4 |
| `a3164dc` | 162.9, 155.3, 159.4 |

That is 3.6% in the median. One rank took 122.4 s there, once, which makes the ratio 1.31.

What remains is mostly the plan: a stage has 17 bits above the lowest six and a tile has 9, so each of
the 29 stages takes two passes.

## Not kept

- **Longer time slices** (`sched_setattr`, 30 ms). Side by side on separate cores they first seemed to
  save 15%, and nothing in the next two trials. Switching at every remap within one run showed 2.3% of
  the CPU time. That is too little for a raw system call that could also delay heartbeats. It would
  just about close the remaining gap, and is the first thing to time on a machine of steady speed.
- **Raising outgoing axes in the Hamiltonian's shuffles.** Its remaps still swap bits 7 to 9, but they
  are 2% of a step, and a wider shuffle would take back some of the gain. Not built.
- **Passes that read their tiles from the peers**, with no remap at all. A tile spans up to 256 ranks'
  pages, which breaks the bound on resident memory. Not built.
