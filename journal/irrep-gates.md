# Gates on one irrep

Figures are for 8 vCPUs of a shared Zen 5 machine, with workloads of 1,200 excitations. "ns" is core-nanoseconds for each stored double of one
vector. Minutes apart, the same run differed by a fifth, so choices were made by alternating single passes. A tile `9x12` has 9 row and 12 column qubits.
A pass's *weight* is how often its rotations touch an average amplitude: 1/8 for a double excitation.

## One kernel

A pattern's number of ones became its *kind*: ones and label. Classes, submatrices, lists of pairs and runs all go by kind, and the trivial group has one label.
The loops that rotate did not change, so stored runs keep their bits. The alternative was one list of row pairs, each of which picks its column pairs and its sign.
That adds a gradient's terms in another order, so it would have been a second kernel. Its gain is bounded by a test with all signs removed from the tables:
rotations were 2 to 16% quicker, the least in the tiles that are used.

A table of column numbers takes 0.4 MB for each layout, and nearly every pass has its own. Threads instead count strings by label at the start of a pass, and
number only the start of each run. A block's rows and runs are now located once, where they used to be for each copy and each vector.

## The fused shuffle does not survive labels

A plain pass writes its columns back in the order that later passes need. We expected the same here, and with it a fifth less time than the prototype, which
shuffles in trips of its own. But a run's length depends on the labels of the bits below it. Exchanging a tile qubit below a spectator with one above it changes
the lengths of all runs, so the block would be written over other blocks. Only the run of lowest columns can be reordered. The sweep refuses anything else.

| Way round it | Verdict |
| --- | --- |
| Exchange only qubits of equal label | D2h leaves about two for each label. Not built |
| Write to spare rows, and rename the rows | Needs a row permutation in the layout, and one side still has short runs. Not built |
| Keep only the shared columns lowest, and let the run shrink until a shuffle renews it | Chosen |

Runs are 8 times shorter than without labels, so a fused shuffle would not have been free either. Copies of a `9x12` tile took 2.26 ns with a run of 12 columns,
2.6 with 10 or 11, and 3.3 with 9. A shuffle takes 0.9 to 1.2.

## Copies were the larger half

The first correct version took 0.89 + 2.00 s for the sweeps of `cr2-34`, against the prototype's 0.80 + 1.34. We suspected the short rotation loops, and then that the
host disables speculative store bypass. Both were wrong. Rotations cost 0.2 to 0.29 ns for each unit of weight, much as without labels. Copies cost 2.0 to 2.7.

[copies.c](irrep-gates/copies.c) copies blocks of 1.6 MiB in runs of 104 doubles. Its earlier form gave these, in ns:

| Where the runs lie | Plain | Prefetch for writing | Streaming stores | Next block read while this one is written, and streaming |
| --- | --- | --- | --- | --- |
| Scattered | 2.1 | 2.0 | 1.8 | 1.9 |
| The 8 lanes' runs are adjacent | 1.4 | 1.3 | 1.4 | 1.2 |
| Those of 4 consecutive blocks are | 1.6 | 1.3 | 1.3 | 1.6 |

In a busier hour the first column was 2.4, 1.9 and 2.0. So the place matters more than the method.
Without labels, lanes are mostly neighbours in one row. With labels, neighbouring runs belong to different classes, and every
run lies in another page. Taking adjacent blocks in descending order helped as much as ascending. We could not tell missed translations from the hardware's
prefetches past the end of a run, since the machine shows no counters.

| Change to the kernel, each by itself | Copies, ns |
| --- | --- |
| Prefetch into the next submatrix, copy psi and lam row by row, and let the last square overlap the one before | `6x12` 2.54 to 2.1, `8x13` 2.07 to 1.7, `9x12` 2.26 to 2.17 |
| A thread takes the values of column spectators below bit 14 in turn, where it was bit 11 | `9x12` 2.16 to 1.46, `10x11` 2.7 to 2.0 |
| Prefetch for writing | 1.84 to 1.73 with one such spectator, and nothing with three |
| Copy a run from both ends inwards | 1.73 to 1.57 with one such spectator, but 1.38 to 1.50 with three. Dropped |
| Prefetch the block's own next row | Within the noise, but 3.2 to 3.0 with rotations for `11x11`. Dropped |
| Prefetch 200 lines ahead, not 24 | Nothing. Dropped |

Every such spectator is lost to the lanes. Two were best at 36 qubits, and 11 other spectators must be left.

The plain sector gained from the first and third. Against release 0.2.0, in two alternating rounds of `uccsd`, `excite` and `lucj` at 20 to 28 qubits, its sweeps took 0.8 to 1.04 of the time.
Compiling the kernel takes 35 s of processor time instead of 30.

## Tiles by price

A pass of weight 5 took 2.0 ns as `9x13`, 2.6 as `10x12` and 3.2 as `11x11`. These blocks are equally large, but each row is another page. The search counted passes, so it
liked many rows and paid for no shuffle. It now keeps one beam for each total price. With equal prices it takes the same steps as before, which stored ADAPT-VQE runs rely on.

| Search | `cr2-34`: adjoint passes, shuffles | `cr2-38` | Modelled ns of both sweeps' copies and shuffles, 34 and 38 |
| --- | --- | --- | --- |
| Fewest passes, blocks of 1,600 KiB | 27, 11 | 44, 19 | |
| Shuffles priced, 3,200 KiB, runs of 11 | 23, 10 | 31, 16 | 68, 108 |
| Rows priced too | 25, 8 | 34, 14 | 61, 90 |
| And up to 15 qubits on a side (chosen) | 24, 8 | 32, 12 | 60, 88 |
| The same with 1,600 KiB | 30, 8 | 45, 14 | 68, 109 |
| With 4 times the effort, 5 to 12 s instead of 2.5 | 24, 8 | 35, 9 | 61, 86 |

The model was fitted to single passes, and leaves out that larger blocks rotate more slowly. In whole sweeps, blocks of 1,600 and 3,200 KiB were level at 34 qubits, and took 32.6 and 27.5 s at 38.
With 6,400 KiB, 36 qubits took 10 s instead of 8.

The circuit's first passes skip nearly all blocks, but a shuffle of lam skips none. They now run on whatever runs there are, which saves two or three shuffles of the adjoint.

At 28 qubits a pass costs 0.3 ms before it copies anything. With 8 spectators instead of 10, `cr2-28` takes 28 passes instead of 51, and on 4 threads 0.16 to 0.21 s instead of 0.27.

## Where it ends

Seconds for the forward and the adjoint sweep, shuffles included, with the prototype run beside them:

| Workload | Prototype | qshard | Gain |
| --- | --- | --- | --- |
| `cr2-38` | 15.3 + 27.5 | 8.1 + 17.1 | 1.7 |
| `cr2-34` | 0.82 + 1.47 | 0.73 + 1.29 | 1.14, and 1.17 and 1.2 in two earlier rounds |
| `cr2-32` | 0.36 + 0.66 | 0.30 + 0.55 | 1.2 |
| `cr2-28` | 0.085 + 0.13 | 0.055 + 0.079 | 1.6 |
| `excite-cr2-32` | 1.53 + 2.58 | 1.16 + 2.28 | 1.2 |
| `arene-32` | 0.51 + 0.93 | 0.40 + 0.76 | 1.25 |
| `water-38` | 0.24 + 0.48 | 0.22 + 0.53 | 0.97, and 1.2 in an earlier round |

The forecast keeps the plain sector's rates, and adds the lanes that labels leave empty. It has 8.7 + 19.8 for `cr2-38` and 0.58 + 1.19 for `cr2-34`, but only half of the time of `water-38`.

**Roofline for `cr2-38`.** Both sweeps make 82 trips of one vector in passes, and 24 in shuffles. Their rotations have a weight of 93 for each of three vectors.

| Bound | Rate on this machine | ns |
| --- | --- | --- |
| Memory | 0.82 for a trip that reads and writes in place, on all 8 cores | 87 |
| Arithmetic at peak | 16 operations a cycle, at 3.2 GHz | 13 |
| Rotations from L2 | 0.11 for each unit of weight | 31 |
| Rotations from L3, where these blocks are | 0.21 | 59 |

The sweeps take 189 ns. That is 46% of the memory bound, 53% of memory and arithmetic together, and 77% of memory and L3 together. In an earlier plan, cycle counts gave the adjoint's passes
33% for reading, 26% for writing, 39% for rotating and 3% for locating blocks.

- A thread copies and rotates in turn, so memory idles while it rotates. Prefetching the next block would push this one further out of L2. Not built.
- Blocks that fit L2 need half as many passes again, and their short loops still took 0.19 to 0.24 ns for a unit of weight.
- Empty lanes take 15% of `cr2-34`, and more of smaller shards. That is why the gain is smaller there. Pooling the last lanes of several classes would save about 6%, by our count. Not built.
