# The kernel for rotated bases

**Problem.** Rotated bases need a fifth of the multiply-adds of H psi, but a prototype gained only 2.0 to 2.7 times. It reached a third of
the peak, and spent up to 45% of its time in copies. We wanted 3 times, with the same bits everywhere and no weaker check of memory.

Times are nanoseconds of one thread for each *vector* of 8 amplitudes, at half filling. The machine was a virtual Emerald Rapids at 2.5 GHz
whose cores had other work on their second hardware threads, so medians were 1.1 to 1.4 times the best runs. Variants therefore ran at the
same time, changing cores twice a second, and the tables give the best 2 to 5% of their samples. [steps.py](rotated-kernel/steps.py) times a
whole stop by kind of step.

## Roofline

| Measured, for one vector | ns |
| --- | --- |
| A multiply-add | 0.2 |
| A load from L1. A scalar load beside those takes 0.3 | 0.2 |
| Reading and writing in L2 | 1.7 |
| The same in L3 | 3 to 5 |
| The same in memory: in runs with prefetches, without them, and at random | 5.6, 8 to 11, 14 |

| 16 orbitals, one rank | Count | Floor | Alone | In a stop on 8 threads |
| --- | --- | --- | --- | --- |
| Hop between the spins | 9 | 14.4 (multiply-adds) | 22 | 29 |
| Hop within a spin | 10 | 14.4 | 30 | 38 |
| Layer on one vector | 70 | 1.7 (L2) | 2.2 | 4.0 |
| A vector's columns, in and out | 17 | 5.6 (memory) | 14 | 17 |
| First and last trips | | 25 | | 70 |
| All | | 515 | 960 | 1,300 |

The last column was taken before the last changes to layers and columns. Release 0.3.0 took 3,500 to 3,900 on the same cores.

Planned passes on made-up amplitudes, on 4 threads of that busy machine and with nothing sent, took these core-nanoseconds for each amplitude:

| Problem | Release 0.3.0 | Rotated bases |
| --- | --- | --- |
| `uccsd-32`, in turn | 437, 448 | 173, 181; in a later sitting 157, 170 |
| `uccsd-34`, in turn | 572 | 226, 232 |
| A shard of 16 at 38 qubits | 1,090, for `cluster-38` on 8 threads in a busier sitting | 314, for `uccsd-38` with one block a spin |

## One kernel that runs programs

A stop has about 20 trips, which differ with the number of vectors, the sharding and the storage. Python lists their steps, and one kernel
runs the list, with tickets for barriers. A call for each trip would wake 32 threads 20 times in a pass of 30 ms. The full vector's passes
and borrowed panels are other lists for the same kernel, which compiles in about 18 s.

Steps name tables by address. Tables of indices are cached by their strings and layers, so new integrals rebuild only the weights.

**Bands or plain rows.** Hops between the spins need 8 rows in a vector, and layers need 8 columns. With plain rows a basis would take two
transpositions for four. But a panel of columns would take parts of two cache lines from every row, and at 19 orbitals the copy of 8 rows
leaves the cache: we counted 120 bytes of traffic for each amplitude and basis, against 88. So rows are interleaved in place during a stop.

The last band lies in spare memory, which lets the others move up to a cache line. Each then covers the first doubles of the next one's rows.
Threads first waited for their neighbours there, which cost 40 to 70 of 2,000. Now those doubles are set aside beforehand.

## Hops

We expected memory to bound them. It does not: with prefetches, a hop from memory takes only 3 to 4 more than one in the cache. Loads from L1
bound them, and above all scalar ones. With constant addresses a core of 9 members took 42 cycles. Real weights added 9, and real members 12.

| Each row adds to the one above | Between, 16 orbitals | Within | Between, 19 | Within | AVX2, between, 16 | Within |
| --- | --- | --- | --- | --- | --- | --- |
| Each core's list of members is a chunk's part plus a low part, added as vectors (`0f5a020f`) | 32 | 42 | | | | |
| Empty `asm` statements pin the order. LLVM had sorted the multiply-adds into chains, and spilled | 25 | 34 | | | | |
| Hops within a spin prefetch too | 26 | 37 | 38 | 52 | 57 | 59 |
| AVX2 takes 4 lanes at a time, and uses each weight twice | | | | | 45 | 55 |
| A chunk shares its upper empty orbitals: no lists, and exact steps of the weights | 24 | 31 | 33 | 46 | 37 | 45 |
| Spare registers hold weights | 22 | 30 | 33 | 46 | | |

| No gain | Between, 16 orbitals |
| --- | --- |
| Lists stored in halves, since integers are not forwarded from the upper half of a 64-byte store | 25 against 25 |
| Only 5 members in registers with AVX-512 | 31 against 26 |
| One or two more lower members, for longer chunks | 23 and 24 against 22 |
| 2, 4 or 5 prefetched strings for each core, or four times the distance | 26 to 27 against 26 |
| The diagonal left out. A pass over the strings would have to add it, so this was not built | 23.6 against 25 |

**Weights within a spin** are a sum over the core's electrons. Two tables added at each use take 45 additions for 81 multiply-adds. We keep one
triangle and add a tabled step from core to core, which takes 17. The same step recurs thousands of times, so its rounding would add up. All
weights are therefore rounded once, to the last place of their largest possible sum. Every sum is then exact, and the order of cores cannot matter to it.
This costs about 4 bits of each weight, as one rounded sum would.

**Prefetches** follow a schedule. In ascending order, the last 44% of the cores meet no new string, so the memory would idle. Strings are asked for at an
even pace, each as late as that allows, and on into the next band.

**Five blocks of 15 orbitals** fit L2 where 19 orbitals do not, but take ten hops for five, and more copies. On 4 threads a pass of one spin's terms took 600 to 660 with them,
and 520 to 620 with one block, so we first chose one. That was wrong [with all cores busy](#on-a-smaller-cache). Prefetching the blocks' copies during their hops
([patch](rotated-kernel/prefetch_parts.patch)) gained nothing: 630 to 690 against 610 to 660.

## Layers

A layer in L2 is within a quarter of its floor. In a stop it took twice as long, from L3 and from the second hardware thread, so instructions count.

| Two layers, best and median | 16 orbitals | 17 | 19 |
| --- | --- | --- | --- |
| Orbits of more than 16 strings go through the table twice | 4.5, 6.5 | 6.5, 9.2 | 10.6, 16.0 |
| A sign after a layer is owed to the next, and long panels are prefetched | 4.5, 7.1 | 5.0, 7.7 | 9.1, 12.6 |
| Large orbits wait in a buffer, and signs have their own bytes: 13 instructions a string for 23 | 4.4, 6.0 | 4.7, 6.5 | 8.2, 10.5 |

The first row is from another sitting. Signs and the scale share one factor, which enters the first butterfly as a multiply-add.

## Columns

| A trip of both vectors, without and with a hop | 14 orbitals | 16 | 17 |
| --- | --- | --- | --- |
| Load, turn, store | 28, 54 | 42, 82 | 58, 99 |
| Storing a panel loads the next one, from the same pages | 26, 54 | 41, 76 | 49, 91 |
| And stores past the caches, which we do above 8,192 rows | 31, 57 | 35, 71 | 42, 83 |
| Prefetching two panels ahead, in place of that | 26, 56 | 44, 79 | 50, 96 |

Neighbouring panels must go to one thread: with single tickets a trip took 63 against 49.

We expected much from prefetching the next panel during a turn ([patch](rotated-kernel/prefetch_in_turns.patch)), since a test loop hid memory
behind work in L2 completely. It only moved the time: the loads of a stop fell from 67 to 37, and its turns rose from 192 to 220. A turn misses L1 at every
string, and probably needs all the fill buffers itself.

## On a smaller cache

An AMD EPYC with AVX2, 512 KiB of L2 a core and a reported 32 MiB of L3 ran `0be093eb` on all its 32 threads. Through the command line, in turn with release 0.3.0, H psi of
`uccsd-32` took 1.80 s (1.73 to 1.81) against 5.29 (5.14 to 6.00), with the same energy. In an earlier sitting the release took 4.0 s there, so that machine drifts.

| A stop with random weights, two runs | For each amplitude | Between | Within | Layers | Columns |
| --- | --- | --- | --- | --- | --- |
| 16 orbitals (a third run took 390) | 324, 337 | 617, 652 | 782, 819 | 420, 435 | 452, 457 |
| Without stores past the caches | 427, 389 | 726, 706 | 928, 882 | 491, 447 | 686, 663 |
| Without prefetches in layers, one run | 364 | 692 | 850 | 562 | 458 |
| Hops prefetch again beyond 13 orbitals and not 15, one run | 350 | 683 | 861 | 444 | 483 |
| 17 orbitals | 406, 427 | 788, 831 | 952, 1,000 | 607, 639 | 597, 627 |
| Without stores past the caches | 564, 488 | 933, 845 | 1,180, 1,028 | 831, 705 | 1,081, 997 |
| 19 by 13 orbitals, with 5 hops of each kind and one block | 482, 474 | 808, 797 | 858, 847 | 1,267, 1,311 | 240, 253 |

At 19 orbitals the panels of 32 threads lie in memory. A layer then takes 33 where it took 6, and a hop twice as long. One block costs about 2,000, and five are counted at 1,300.
So sides of more than 40,000 strings are cut into five.

Threads idled for 8% of that stop of 16 orbitals. Since then tickets shrink towards the end of a trip, and the two vectors' turns do not wait for each other. We have no clean timing of that change.

## Rounding and damage

A butterfly cannot be undone exactly without a further bit for each layer. So psi returns with errors near 1e-16, which are the same with one vector and with two.
The way out uses the double above sqrt(1/2) and the way back the one below, so that a layer there and back changes the norm by 2e-17, and not by 1.4e-16.

With two vectors the energy is the change of their overlap. An energy from each hop would take 22% more operations, so only a lone vector has that, and the
two energies differ in their last bits. Lanes are added to exact sums one by one, since layouts put other rows side by side.

Neither the sum of lam nor the digest of psi survives a turn. Both are taken in the first and last trips. In between, each step adds the bits that it writes
and subtracts those that it replaces. psi's own checksum takes 6 operations a vector, which we counted at half a hop for each basis, so this one is a plain
integer sum. It finds any one changed value, but not two flips of the same bit that cancel within one stop. It costs 1 in a hop.

## Real full-size shards

**Problem.** On real shards release 0.4.1 took six times its multiply-adds, and hops alone three times. We wanted 1.35 times its speed, with its bits. Times in this section are
nanoseconds of one thread for each *double*. Unless a table says otherwise, the machine was the shared Emerald Rapids, with four threads and other work on its other cores.

### Why a hop takes three times its multiply-adds

There were no hardware counters. We timed one chunk of 11 members in samples of 0.1 ms, with variants in turn. The samples fell into two sharp groups, as did those of a loop of no-ops, whose rate halves.
So we take the slow group for a core whose second hardware thread is busy. Medians of long runs had blurred the two, and with them every gain under 10%.

| Release 0.4.1, one core of 121 multiply-adds | ns | Factor |
| --- | --- | --- |
| The multiply-adds alone | 23 | |
| With 133 loads, of which a cycle takes about two, and members in L2 | 33 to 37 | 1.5 |
| psi and lam at the same place in their pages | | 1.06 |
| The second hardware thread busy | 50 to 57 | 1.5 |
| Bands in memory, and the balance | 64 | 1.2 |

Our wrong guesses: leaving out all stores gained 3 to 5%, so neither forwarding nor chance aliasing is the cause. Nor is the length of the loop, since long and short test loops issued alike. We did not isolate the TLB.

### Each change

| Change | Measured on | Gain |
| --- | --- | --- |
| Each term notes its own change of the overlap, and a hop does so as it opens and closes strings | A stop | Overlaps fall from 57 to 14. Hops between the spins take 1.06 longer |
| Pairs by ascending i + j | A chunk | 1.07 |
| The lanes' weights with upper members at fixed places: 29 scalar loads for 45 | A chunk | 1.05 more, but both only 1.04 in a whole hop |
| A register for the start of those places, in place of long displacements | A hop between | 1.02 |
| Chunks of at most 32 to 64 cores, whose opened strings stay in L1 | A hop between | 1.03 |
| Prefetches between the products | A hop between | 1.025 |
| lam's bands start 11 lines later | A hop between | 1.04 |
| No prefetches while the panels fit L2 | A hop within | 1.03 to 1.05 |
| A table of each core's weights, with its lines prefetched into L1 between the products | A hop within | 1.37, or 1.24 without those prefetches |
| The same in a stop of 57 bands, with the changes above and with filling the table | Hops within | 67 to 55 |
| Bands in the other vector's memory. The one copy that is left also takes the overlap | A stop | Moves and overlaps fall from 31 to 16 |
| A chain's first hop clears, and its overlap and scatter discard | A stop | 4 less |

The table needs all bands to take one part before the next, so a trip is cut wherever one is filled or dropped. Its bits enter the balance. It lies in scratch memory that parts leave free,
so an uncut block gets none: it would take 20 to 50 MB more.

| No gain | Result |
| --- | --- |
| Loading members or weights earlier, or prefetching members into L1 | 0.93 to 1.01 |
| One register for a member's row and column, by a scaled index | 1.02, for another table |
| Stepping into a second triangle between the products | 1.04, against the table's 1.37 |
| Storing long bands past the caches | Loading rows 1.5 less, storing them as much more |
| Two vectors of lanes for each weight | Not built: two panels already fill L2 |
| Small tables by the lowest 7 orbitals, completed by permutations | Counted at 14 ns a core, as much as stepping |

### Result

A virtual AMD EPYC with AVX2 ran `benchmarks/rotated_shard.py` on 32 threads, with the plans of 0.4.1 and in turn with it. That machine drifts, and memory bounds it.
The first two rows include runs compiled for Haswell.

| Shard | Release 0.4.1 | Now | Gain in each pair |
| --- | --- | --- | --- |
| `uccsd-40` on 32 ranks | 1,362, 1,269, 1,318, 1,210, 1,052 | 973, 944, 938, 892, 803 | 1.31 to 1.41 |
| `su2-linear-38` on 512 | 1,106, 1,157, 995, 961 | 974, 812, 819, 829 | 1.14 to 1.42, median 1.19 |
| `uccsd-36` on 8 | 910, 906, 792 | 711, 614, 628 | 1.26 to 1.48 |
| `uccsd-32` | 319, 342, 287 | 319, 282, 261 | 1.00 to 1.21 |
| `uccsd-28` | 301, 325, 273 | 302, 261, 260 | 1.00 to 1.25 |
| `su2-linear-28` | 303, 340, 265 | 264, 251, 231 | 1.15 to 1.35 |

With AVX-512 we timed only the stops of `uccsd-40` on 64 ranks, with their full width and 455 rows. They gained 1.23, so the target is missed there, as it is on the full vector.

| Those stops | Release 0.4.1 | Now | Roofline | Times that |
| --- | --- | --- | --- | --- |
| Hops between the spins | 155 | 147 | 47, multiply-adds | 3.1 |
| Hops within a spin, and their tables | 67 | 55 | 16, multiply-adds | 3.4 |
| Layers | 61 | 63 | 33, L2 | 1.9 |
| Columns in and out | 37 | 39 | 24, memory | 1.6 |
| Making bands, and overlaps | 102 | 39 | 9, memory | 4.3 |
| Blocks' copies | 17 | 14 | 5, memory | 2.8 |
| All | 440 | 358 | 134 | 2.7 |

### The rates were too low

The planner's rates give 239 for the shard of `uccsd-40` on 32 ranks, and 330 for that of `su2-linear-38`. On the Emerald Rapids, release 0.4.1 took 488 where they give 254, for `uccsd-40` on 64 ranks.
Dividing each kind of step's time by its count gives the rates of 0.4.1, and the table above scales them to the present kernel. Most of that gap was this machine's core, as [the later fit](true-rates.md) shows.

| Kind of work | Planned | Release 0.4.1 | Now |
| --- | --- | --- | --- |
| `rotated ends` | 1.2 | 3.4 | 2.4 |
| `rotated trips` | 0.9 | 1.05 | 1.05 |
| `rotated layers`, with blocks' copies | 0.25 | 0.38 | 0.37 |
| `rotated products` | 0.025 | 0.075 | 0.055 |
| `rotated own products` | 0.031 | 0.064 | 0.05 |
| `uccsd-40` on 32 ranks, a **forecast** | 239 | 453 | 378 |

## Not built

| Idea | Counted |
| --- | --- |
| The columns' own hops merged with those between the spins | Each weight needs an addition again, so 38 for 52. That is 6% of a stop, for a third set of unrolled cores |
| No weights within a spin for the three lowest orbitals, so that half of the steps go | 3%, and the fit has few unknowns to spare |
| 16 lanes that share the weights | Two panels already fill L2 at 16 orbitals |
