# Release 0.5.0 on separate machines

All machines were virtual, and their hosts served others too. The four clusters cost 695 core-hours.

## Is the gain over 0.4.1 real?

The [timings on limited links](speed-over-0.4.1.md#limited-links-on-shared-cores) shared their cores, and gained 1.23 where their bytes promised 1.92. Only machines with cores and links of their own can say which is true.

We time both releases in turn on 32 machines, three times each: `su2-linear-28`, `lucj-32` and `uccsd-34` with random angles, and `uccsd-mp2-32` after 20 steps of L-BFGS.
The links are tunnels that use the machines' own cores, so each machine gets four. To end in time, each workload has its own 32 machines and a coordinator: 528 cores for about 25 minutes, or 220 core-hours.
One machine of 32 cores first trains the angles, in about 3 core-hours.

### Answer: the bytes fell as counted, and the steps much less

The new release was at 77369153. The machines had four vCPUs of a Zen 5 EPYC, with a round trip of 4 ms, and a coordinator with a ledger folder. Each pair of runs shared its machines, the new release second. Options were the defaults, with `--ranks 32 --min-ranks 32 --optimizer sgd`.
Energies agreed to 2e-14, and gradient norms to 3e-15. Nothing was retried. The busiest link's time is its bytes, as the kernel counts them, at the rate that `cluster probe` measured. `plan` is that of the new release, from the same probe.

| GB a step | At all interfaces: 0.4.1, new | Times fewer | On the busiest link | `plan`'s for all |
| --- | --- | --- | --- | --- |
| `su2-linear-28` | 31.4, 24.9 | 1.26 | 1.00, 0.79 | 24.2 |
| `lucj-32` | 23.9, 15.6 | 1.53 | 0.86, 0.58 | 16.3 |
| `uccsd-34` | 67.1, 33.3 | 2.02 | 2.52, 1.28 | 32.0 |
| `uccsd-mp2-32`, trained | 84.5, 39.7 | 2.13 | 3.10, 1.51 | 52.0 |

**Four threads, and links as they came.** The probes found 1.2 to 1.9 Gbit/s, which is about the full-size sites' 470 Mbit/s a core. Each run gives its second and third step.

| Seconds | 0.4.1 | New | Gain of the medians | Busiest link: 0.4.1, new | `plan` |
| --- | --- | --- | --- | --- | --- |
| `su2-linear-28` | 18.4, 17.1; 13.7, 12.9; 11.5, 12.4 | 12.6, 8.3; 12.8, 11.8; 12.6, 10.6 | 1.09 | 5.1, 4.0 | 13.2 |
| `lucj-32` | 8.3, 7.7; 7.4, 8.7; 10.9, 8.6 | 8.1, 8.6; 8.7, 8.5; 8.1, 8.2 | 1.01 | 4.7, 3.2 | 5.2 |
| `uccsd-34` | 26.7, 21.9; 20.1, 18.5; 29.2, 21.6 | 20.9, 22.2; 34.0, 31.4; 22.3, 19.2 | **0.98** | 10.8, 5.5 | 14.8 |
| `uccsd-mp2-32` | 58.4, 48.9; 35.0, 38.7; 53.0, 47.3 | 48.3, 47.8; 31.3, 29.1; 42.7, 42.6 | 1.13 | 17.1, 8.3 | 30.6 |
| Geometric mean | | | **1.05** | | |

**One thread, and a link of 640 Mbit/s.** That is the same ratio, at these cores' speed. Each node was pinned to one vCPU, which left three to the tunnel. The probes found 380 to 520 Mbit/s. Each run gives its second step.

| Seconds | 0.4.1 | New | Gain of the medians | Busiest link: 0.4.1, new | `plan` |
| --- | --- | --- | --- | --- | --- |
| `su2-linear-28` | 25.5, 26.9, 31.5 | 17.8, 23.8, 22.0 | 1.22 | 16.5, 13.1 | 22.6 |
| `lucj-32` | 19.1, 18.8, 25.6 | 13.7, 16.4, 20.5 | 1.17 | 14.3, 9.6 | 14.9 |
| `uccsd-34` | 55.1, 57.0, 51.3 | 57.1, 57.9, 40.9 | **0.96** | 38.8, 19.7 | 30.1 |
| `uccsd-mp2-32` | 112.2, 86.2, 99.5 | 60.5, 65.2, 80.2 | 1.53 | 51.9, 25.2 | 59.5 |
| Geometric mean | | | **1.20** | | |

We had expected either the links or the cores to limit a step. Neither did: in a traced step of `uccsd-34` on four threads the cores were 60% idle, and the new steps took 1.7 to 5 times their link's time.

- **A few disturbed machines set the pace.** In a step, the hosts withheld 2 to 21% of the time that the median machine wanted, but 26 to 73% of the worst one's, as the kernels' stolen ticks show. Every remap waits for that machine, and fewer bytes do not shorten the wait.
- **The new release computes more.** Its time outside exchanges was 23 to 55% longer on four threads, and 12 to 48% on one. A slow machine magnifies that.
- **A fifth of a rank's main thread was serial Python,** in a profile of the last 7 s of a step of `uccsd-34`. It built the tables of kept states and of slices again in every step. 6c518448 and 9ad1c656 have since removed most of that.

A fetch that was over its limit lost the records of the last five capped runs of `uccsd-34`. Their times and energies are those that we had read before, and their link's bytes are those of the uncapped runs.
These two clusters cost 270 core-hours.

### The same on calmer machines?

To tell the release's cost from the hosts', we repeat the capped case with the newest code, on the machines of the largest cluster that lose the least time to their hosts. Two groups of 33 machines with two cores, for 18 minutes, cost 40 core-hours.

### Answer: 1.45 with the newest code, on machines that were not calm

The new release was at 5d509827, which has the fixes for serial Python and prefetches for kept states. We took the 64 of 96 machines that had lost the least time in the job of 496, all under 15%. Each node was pinned to one of two vCPUs, with 640 Mbit/s.
The probes found 585 and 450 Mbit/s. Each run gives its second step. Energies agreed to 5e-14, and nothing was retried.

| Seconds | 0.4.1 | New | Gain of the medians | Of the first steps | Busiest link: 0.4.1, new | `plan` |
| --- | --- | --- | --- | --- | --- | --- |
| `su2-linear-28` | 24.4, 21.6, 22.5 | 18.7, 17.7, 16.7 | 1.27 | 0.99 | 13.5, 10.7 | 17.8 |
| `lucj-32` | 18.0, 19.0, 18.6 | 15.7, 13.4, 12.7 | 1.38 | 1.30 | 15.2, 10.2 | 14.7 |
| `uccsd-34` | 50.5, 47.9, 51.0 | 34.4, 34.6, 42.0 | 1.46 | 1.51 | 34.3, 17.4 | 28.0 |
| `uccsd-mp2-32`, trained | 81.6, 84.7, 84.0 | 45.9, 66.6, 48.3 | 1.74 | 1.55 | 55.2, 29.1 | 58.5 |
| Geometric mean | | | **1.45** | 1.32 | | |

The new steps take 1.3 to 2.0 times their link's time, and `plan` is between 19% too short and 21% too long. The bytes are as above, but that `uccsd-mp2-32`'s rose from 39.7 to 43.4 GB, since its plan has changed.
The time outside exchanges is now 7 to 36% longer than with 0.4.1.

**Choosing calm machines failed.** In each step, the worst one still lost 31 to 64% of its time to its host. So we cannot say how much of the rise from 1.20 is the code's, and how much the hosts'. We did not repeat the case of four threads.
We wanted a gain of 2.0 for the molecules, and 1.8 for `su2-linear`. Neither is met.

## Are the new passes right at full size?

Kept states, the grid and the store have only met states of one machine's size. We repeat the [entangled state of 38 qubits](large-runs-0.4.0.md), whose energy and derivatives ffsim gives exactly, with the whole cluster in a bucket.
One machine is destroyed in mid-step, and later every machine that has led. The state needs 32 machines of 12 GiB, and kept states need more. With spares and the bucket's server, we allow 150 cores for 30 minutes, or 75 core-hours.

### Answer: yes

The run was at 5d509827, on 32 machines and four spares, each with five vCPUs of an EPYC without AVX-512, and 20 GiB. The probe found 1.17 Gbit/s. The ledger was in MinIO on a machine of its own.
That machine's disk could not hold a vector, so the cluster had `saves_on_nodes = true`, and **no amplitude went through the bucket.** SGD at a rate of 1/16 gave each derivative from the change of its parameter. The seed was new.

| Step | Faults | Seconds | Error of the energy | Worst of 1,137 derivatives |
| --- | --- | --- | --- | --- |
| 1 | One machine destroyed in H psi, 101 s into the step | 319, with one retry | 3.9e-14 | 3.8e-14 |
| 2 | The only machine that had led, and both its standbys, destroyed within a second, 140 s into the step, in the adjoint. All three had ranks | 718, with one retry | 1.6e-14 | 3.5e-14 |
| 3 | None | 202 | 8.1e-14 | 3.1e-14 |

The median derivative is 8e-3, and each step's `rounding_bound` was 8.2e-12. Ranks took 15 GiB where they need 10.2, for kept states. The grid and those states packed a step's 929 GB into 671.
We gave the machines back after step 3, so the last audit did not run. The cluster cost 70 core-hours.

- The first machine was given up after 13 s, and a spare's rank started 0.2 s later.
- With no coordinator left, a spare found the lease in the bucket unchanged, and led after 11 s. Ranks ran after 20 s. The client followed by itself.
- **That second loss was 578 s from the next commit, or 2.9 steps.** The three spares were untested. So all ranks rehearsed for 136 s, repeated step 1 in 194 s, and only then began step 2 again. That is [the design](../docs/internals/handover.md#checks), but we had expected one step.
  Neither the client nor `cluster status` showed any progress during the rehearsal. We knew it only by busy cores and silent links.
- The estimate of the time left was far too short late in steps 2 and 3. At "83% done, 24 s left", step 3 had 79 s to go. We did not look for the cause.

## Does a job scale?

The brief's case has 512 machines. We keep the shards' size, go from 32 machines to as many as can be had, and time the step, the launch, and the way from a loss to the next commit.
The largest cluster also gives a new [table of where the time goes](where-the-time-goes.md). With 512 machines of two cores, 25 minutes cost 430 core-hours.

### Answer: to 496 machines, at 57%

**We asked for 517 machines, and were refused:** no more than 500 could be had. So 496 held ranks, three were spares, and one led, with a ledger folder. The smaller jobs then ran on some of the same machines, side by side.
All were at 5d509827, with one thread a rank on two vCPUs of an EPYC with AVX-512, and 8 GiB. Each has about 2^25 complex amplitudes a rank, and `--spare-memory-gib 1`, with which all three lend psi. Each column is one run.

| | `su2-linear-30` | `su2-linear-32` | `su2-linear-34` |
| --- | --- | --- | --- |
| **Machines with ranks** | **32** | **128** | **496** |
| The probe, Gbit/s | 1.34 | 0.76 | 1.0 |
| Three steps, s: only the attempt that was committed | 48.6, 65.8, 42.2 | 63.5, 54.9, 52.8 | 93.9, 85.2, 81.2 |
| **Efficiency of their median** | 100% | **89%** | **57%** |
| GB on the median link, and on the busiest | 2.9, 3.1 | 3.1, 3.1 | 3.2, 4.1 |
| The median rank's processor time, s | 24 to 25 | 26 to 29 | 33 to 37 |
| Seconds that the slowest rank computed | 41 to 48 | 42 to 52 | 58 to 71 |
| `plan` at the probe's rates, s | 26 | 44 | 47 |
| From the command to running ranks, s, and of those the probe | 32, 10 | 49, 15 | 56, 17 |
| A machine is destroyed in step 3: given up after, s | 14 | 9 | 13 |
| Then all ranks run again after, s | 0.1 | 0.3 | 0.5 |
| **From that loss to the next commit, s** | **123** | **63** | **95** |

All 500 nodes joined within 13 s of the leader's start, and none was lost without cause. A second job, `uccsd-38`, had its 496 ranks 16 s after the command. The client had each step within about 0.1 s of its commit.
These energies have no exact values to be checked against.

- **Coordination scales, and the step does not quite.** 496 is no power of two, so some ranks hold nine of the 4,096 shards and the others eight. The Hamiltonian grows with the qubits. And more machines have a worse slowest one, as [the trace](where-the-time-goes.md#release-050-on-496-machines) shows.
- **Tested spares make a loss cheap.** The two larger jobs rehearsed once after step 1, for 30 and 41 s, which is not in the steps above. A loss then cost only its detection and the step. The smallest job had no tested spare, so it spent 23 s on a rehearsal and 43 s on repeating step 2.
- The job of 32 set a machine aside in step 2, whose arithmetic was 3.5 times too slow. The larger ones named none, but their two most disturbed machines became spares at the next launch.

This cluster cost 355 core-hours, with the repeated comparison above. Starting it took a quarter of that.
