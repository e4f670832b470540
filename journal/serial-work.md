# The work that one thread does in every step

**Problem.** With the grid and kept states, links carried 1.6 to 2.4 times fewer bytes, but [steps gained far less](speed-over-0.4.1.md#limited-links-on-shared-cores), and some needed more processor time than with 0.4.1.
We suspected the packer, the roundings and the cipher. Most of it was Python that builds tables: for each slice, in every step, on one thread while all others wait.

Unless it says otherwise, a figure is from four cores of a Xeon whose other cores were heavily loaded, with random angles.

## How we knew

Four namespaces had a core each. py-spy gave half of a rank's samples for `uccsd-mp2-26` to Python, a quarter to the links and a quarter to kernels. One slice of a direct pass took 2 ms, of which its kernels had 0.2.
The roofline of this work is zero, since no table depends on the angles.

Small states might have exaggerated it. So we ran one rank of 32 at full size, with vectors that are never touched, and with kernels and exchanges that return at once. What remains is the serial work, which no forecast counts.
It was 13 s for `uccsd-mp2-40`, whose step should take 60, and 2.3 s for `uccsd-40`, whose step should take 18. It grows with the square root of the state, and more threads do not shorten it.

## Each change by itself

**Serial seconds** of that rank's second step, in the sweeps and H psi. The versions ran side by side three times, and changed cores.

| | `uccsd-34` | `uccsd-mp2-40` |
| --- | --- | --- |
| Before | 0.90, 0.93, 1.35 | 12.2, 12.7, 14.9 |
| 1. Tables of kept states stay, and a slice's rows are found by masks | 0.31, 0.34, 0.43 | 6.3, 6.3, 6.5 |
| 2. The tables of direct passes and of their rounds are compiled | 0.29, 0.42, 0.47 | 4.4, 4.5, 5.0 |

1. The caches of those tables held the latest 3 and 32. A step needs dozens or hundreds in a fixed order, so none lasted until the next step, and a checked cache builds twice. Now they stay, and count towards the spare memory: 0.5 to 1.8% of it at 40 qubits, and 3 to 6% at 34.
   Each slice of a rounding also called `np.isin` up to four times, on all of a grid's columns.
2. It does nothing for a circuit with few direct passes. Keeping these tables too would take about a gigabyte at 40 qubits, by our estimate, also on machines with none to spare.

**3. Two slices of direct passes for four,** unless the mean pass sends four least pieces. The rule for pieces had counted the whole vector, of which a pass sends a tenth or so.
One run each of `uccsd-mp2-26` after change 2, with two timed steps and 5.1 s on the link:

| Slices | Step, s | Processor, s |
| --- | --- | --- |
| 4 | 7.4, 7.4 | 4.1, 4.4 |
| **2** | 6.6, 6.5 | 3.1, 2.9 |
| 1, with no overlap | 7.0, 7.0 | 2.5, 2.6 |

The size at which four become better was not measured.

**4. Prefetches** while keeping, reducing and restoring. These are nanoseconds a double for all three together, with a real placement's tables, in turn. A plain trip took 0.8, so the memory's roofline is about 3.

| | Before | After |
| --- | --- | --- |
| `scramble-28` on 16 ranks | 5.8, 6.2, 6.2 | 5.2, 5.3, 5.2 |
| `uccsd-mp2-34` on 32 | 6.0, 6.2, 6.6 | 5.9, 4.4, 4.5 |

Our first try asked for 512 values at once, and was a quarter slower than none. With 128 or 64 it gains. Reducing stays at 1.2 ns, probably for the multiplications of its hash, which is a check and must stay.

## A second pass, over all six families

The same stand-in ran rank 13 of each full-size site, with its spare memory and as if with all its threads. The figures are processor seconds of the one thread in the second step, now with the checks of its tables.
Its three cores were shared with many other programs.

| One run each, before 5 to 7 | Seconds | Largest item |
| --- | --- | --- |
| `uccsd-mp2-40` | 4.5 | Direct passes, about two thirds |
| `uccsd-40` | 0.9 | H's tables for the step's integrals, 0.6 |
| `lucj-40` | 0.4 | Schedules of spin swaps that do not fit their cache, 0.3 |
| `scramble-38` | 0.6 | A slice's rows of kept states, 0.2 |
| `ladder-38` | 0.3 | The same, and hashing the tables |
| `su2-linear-38` | 5.9 | Searching lent blocks for a value that is not zero, 5.8 |

**5. All threads search a lent block, and stop at the first value.** The last row came from the stand-in's vectors, which are zeros. A dense state never pays it, since the first value of each block answers.
But a run that starts at a basis state does, and so may one whose smallest amplitudes round to zero. We did not count how often. NumPy's `any` also read on after it had found a value.
These are milliseconds of the calling thread for 2^25 doubles, with three threads, in turn:

| | Before | After |
| --- | --- | --- |
| All zeros | 29, 29, 29 | 12, 8, 8. All threads together took 37, 30, 34 |
| Every other value is zero | 29, 29, 29 | 0.2, 0.2, 0.2 |

**6. Cheaper calls for each slice:** `compress` for a mask on a table's rows, `bincount` for `np.unique`, and a subtraction for `np.diff`.
**7. A journal's tables are built once for a slice** of a direct pass, and not in each round. They end with the slice, so nothing new is cached.

| In turn | `uccsd-mp2-40` | `scramble-38` |
| --- | --- | --- |
| Before | 4.70, 4.51, 4.45 | 0.71, 0.75, 0.82 |
| 6 | 4.61, 4.18, 4.43 | 0.55, 0.59, 0.54 |
| 6 and 7 | 4.03, 3.78, 4.69 | It has no direct passes |

In the last run of 6 and 7, H psi and the checks also took 7 and 13% longer, though 7 touches neither. No whole step was timed. These two changes can save about 1% of one at most.

**What failed.** We tried two ways to make even storage's tables cheaper, and dropped both. These are single runs of `uccsd-40`, which took 0.87 to 0.89 s.

- A slice's rows no longer held their stop, so that its tables were not hashed again with each slice: 0.85 s.
- A trip's program looked up each table's address only once: 0.88 s. The profiler had exaggerated its 150,000 small calls.

We had also blamed `np.unique` and `schedule_remap`. Neither was among the largest items of any family.

## Whole steps

These have changes 1 to 4. Four namespaces at 300 Mbit/s. The versions took turns three times, and each run timed its second step. Energies were equal to the last digit.

| Median step (worst), and processor seconds | Link, s | Before | 1 and 2 | All four |
| --- | --- | --- | --- | --- |
| `uccsd-mp2-26` | 5.07 | 8.77 (8.95), 6.0 | 7.91 (8.13), 5.1 | **6.89** (6.89), 3.7 |
| `su2-linear-22` | 1.78 | 2.62 (2.74), 1.4 | 2.62 (2.63), 1.4 | 2.55 (2.63), 1.3 |

    python -m benchmarks.limited_links su2-linear-22 uccsd-mp2-26 --machines 4 --mbit 300 --steps 1 --repeats 3 --python ...

Where processor time was well below the link's, steps were near the link even before. These are three steps of one run each:

| | Mbit/s | Link, s | Processor, s | Steps, s | Median over the link |
| --- | --- | --- | --- | --- | --- |
| `uccsd-26` | 100 | 3.20 | 0.8 | 3.66, 3.68, 3.76 | 1.15 |
| `lucj-26` | 150 | 3.17 | 1.2 | 3.79, 3.82, 3.84 | 1.21 |
| `su2-linear-22` | 150 | 3.57 | 1.5 | 4.48, 4.65, 4.78 | 1.30 |
| `scramble-22` | 400 | 7.35 | 4.8 | 9.22, 9.24, 9.88 | 1.26 |

## What still stands in the way

| Obstacle | Measurement |
| --- | --- |
| **Links that were not measured.** A job with `--ranks` measures them only if its vectors take 64 MiB. Otherwise it is placed for 25 Gbit/s, with small remaps whole and no limit in flight | `uccsd-26`, with 48 MiB, took 1.4 to 1.7 times its link's time at 60 Mbit/s. Our other runs of 26 qubits had a lower threshold, or followed a larger job. Lowering it gives small jobs on quick links a probe that they do not need |
| **Links that have changed.** A measurement lasts an hour | So `limited_links` is right only for the first of several `--mbit` |
| **Direct passes** still begin ten thousand rounds from Python | `uccsd-mp2-26` takes 1.36 times its link's time, where 1.15 is wanted. At 40 qubits they have about 60% of the serial seconds. One compiled loop over a pass's rounds would remove those |
| **Even storage** builds H's tables anew in each step, though only their weights change | 0.6 s at 40 qubits, and 0.2 s before H psi begins. Four ranks also spend 0.3 s on a fit beside their forward sweep |
| **Starting threads,** which the stand-in leaves out | An empty call on 64 threads took 0.43 ms, on three cores. `uccsd-mp2-40` makes 58,000 calls a step, nearly all in direct passes, and starts 2.9 million threads. That would be about 19 s, a **forecast**, of which the kernels and the link should hide much. `uccsd-40` starts 96,000. The cure is [threads that wait in native code](threads.md#machines-of-192-cores) |
| **Schedules of spin swaps** outgrow their cache of 24 MiB | `lucj-40` builds 34 of them anew in each step, twice each: 0.3 s. A larger cache must count in the planned memory |
| **Sending takes the cores** | The links' threads had 46% of the samples of `scramble-22` before these changes, with the packer, the cipher and the system. Keeping and restoring had 4%, and rounding 2% |
| **The forecast** counts no serial work | Unchanged, as is the grid's cost on one machine |
