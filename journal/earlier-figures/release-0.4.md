# The manual's figures for releases 0.4.0 and 0.4.1

These were sections of the manual, and hold for those releases. [Performance](../../docs/reference/performance.md) has the current figures.

## One machine

The *test machine* has 32 vCPUs of an AMD EPYC with AVX2 but no AVX-512, and ran nothing else. The programs that are compared took turns on three fresh seeds.
Times are medians in seconds, with the range in brackets. One rank has all the cores, unless a row says otherwise.

| Workload | Step | Of that, H psi | Step in release 0.3.0 | Gain |
| --- | --- | --- | --- | --- |
| `uccsd-32` | 3.67 (3.67–3.96) | 1.58 | 7.30 (7.25–9.83) | 2.0 |
| `uccsd-32`, 16 ranks | 5.97 (5.75–6.53) | 1.87 | 11.1 (10.6–11.1) | 1.9 |
| `uccsd.pennylane-30` | 1.27 (1.23–1.32) | 0.37 | 2.94 (2.93–2.95) | 2.3 |
| `uccsd.mp2-30` | 1.78 (1.68–1.82) | 0.35 | 6.38 (6.26–6.47) | 3.6 |
| `uccsd-32-cr2` | 0.92 (0.92–0.94) | 0.23 | 1.28 (1.24–1.46) | 1.4 |
| `uccsd-38-water` | 0.96 (0.88–0.97) | 0.41 | 4.04 (3.81–4.29) | 4.2 |
| `lucj-30` | 1.90 (1.77–1.99) | 0.69 | 3.07 (2.81–3.18) | 1.6 |
| `hva-26` | 0.42 (0.41–0.43) | 0.01 | 0.42 (0.41–0.43) | 1.0 |
| `ladder-28` | 7.99 (7.97–8.55) | 2.02 | 9.32 (9.18–9.53) | 1.2 |
| `ladder-24` | 0.59 (0.56–0.59) | 0.14 | 0.61 (0.60–0.61) | 1.0 |

The releases' first two energies and first gradient norms agreed to 2e-14. Run this once for each release, where CHECKOUT is its folder, after a first call with `prepare` in its place:

    PYTHONPATH=. python journal/release-figures/rounds.py CHECKOUT inputs --seed 840101 uccsd-32 uccsd-32@16 ladder-28

Against the first commit that could train on several ranks (`883a414`), a step is 1.6 times quicker for `ladder-28`, 1.8 times for `scramble-24`, and 14 times for `uccsd-28`.

These larger problems ran on the test machine too, but without a rival.

| Problem | Measured | Command |
| --- | --- | --- |
| Water in 38 qubits, by ADAPT-VQE from its geometry | Within 1.6 mHa of full CI after 14 steps and 43 s (42–45). It ends 0.47 mHa above, after 140 s | The case `water-38:adapt` [below](#other-programs) |
| `uccsd-38-cr2`, one run | 31 s a step, in 17 GiB | `python -m benchmarks.sector_families uccsd-38-cr2 --steps 2` |

### Slower than release 0.3.0

- For `uccsd-26` on five ranks, the forward sweep has two more shuffles and takes 5% longer. The adjoint takes 21% longer, since it now includes part of H psi. The step is 11% shorter.
- A full vector's first step builds tables. For `ladder-26` it takes 2.4 s instead of 2.2, but begins about that much earlier.
- A plan suits a narrower range of rank counts. On more than twice the ranks that it was made for, a sector's step sends several times as many bytes, until you give `resume --replan`.
- ADAPT-VQE that `--max-angles` cuts short can end with up to 3.3 times the error.

## Other programs

Both programs had all cores of the test machine. Times are medians of three rounds, in seconds, and the last column has the ratio of the medians, with the worst round's in brackets.

| Work | qshard | Other program | Its time | qshard is quicker by |
| --- | --- | --- | --- | --- |
| A step of `ladder-24` | 0.56 | Qulacs 0.6.14, with PySCF for H psi | 44.6 | 80 (80) |
| A step of `scramble-24` | 1.25 | The same | 46.0 | 37 (33) |
| A step of `lucj-30` | 1.81 | ffsim 0.0.85, for the energy alone | 22.1 | 12 (12) |
| The energy and gradient of one LUCJ layer in 28 qubits | 0.47 | ffsim, without a state | 0.20 | **0.43** (0.42) |
| H psi in 28 qubits | 0.11 | PySCF 2.15.1, `contract_2e` | 1.46 | 13 (13) |
| `exact` for 14 electrons in 14 orbitals | 13.7 | PySCF's full CI | 38.4 | 2.8 (2.6) |
| 20 random cycles on a grid of 28 qubits, forward only | 1.47 | qsim 0.22.1, in single precision | 4.14 | 2.8 (2.6) |
| Quantum volume in 28 qubits, forward only | 1.80 | The same | 2.57 | 1.4 (1.2) |

Qulacs's energies and derivatives agreed with qshard's to 5e-15, ffsim's energies to 1e-13, and 16 of qsim's amplitudes to about 1e-9. PySCF's full CI stopped 2e-10 above `exact`, whose tolerance is tighter.
With 16 electrons in 16 orbitals, on six cores of a busy machine, `exact` took 334 and 376 s in 5.4 GiB. PySCF's one run took 1,834 s in 36 GiB.

    PYTHONPATH=. python journal/release-figures/peers.py inputs 730301 ladder-24:qulacs lucj-30:ffsim layer-28:ffsim random-28:qsim water-38:adapt
    python -m benchmarks.hamiltonian cluster-28 --pyscf
    python -m benchmarks.exact_speed 14    # and again with --pyscf

Other programs are quicker for these tasks. The last two were timed with an earlier release, on a busy machine.

- ffsim is quicker for a single layer of LUCJ, where it needs no state. Its cost is then polynomial, so its lead grows with every orbital.
- PennyLane's `lightning.qubit` evaluates a new circuit of 12 qubits with a small observable in 6 to 30 ms, where qshard takes 30 to 55 (`python -m benchmarks.small_calls`).
- PySCF's own solver finishes a CASCI of up to 20 qubits in 0.3 s or less, where `FciSolver` takes 1 to 8 s (`python -m benchmarks.fci_solver`).

Each command also takes a second or two to start its processes, and a new machine first compiles kernels for a minute or more.

## Large runs

These runs used virtual machines with 2 or 3 EPYC cores and about 1 Gbit/s, through tunnels whose speed varies. Each was made once, with `qshard train` on a cluster with etcd.

**A fully entangled state of 38 qubits** trained on 32 machines of 12 GiB, at 326 s a step. Its circuit is one UCJ layer with near-random orbital rotations, for which ffsim gives exact values.
Two machines were withdrawn during the first step, and each move paused the ranks for under 30 s. One was destroyed during the second.
In both steps the energy and all 1,137 derivatives were within 5e-14.

**A job of 1,000 ranks** trained `ladder-24` on 250 machines with four nodes each. Once their kernels were compiled, its ranks started in under 3 s, and an undisturbed step took 9 to 22 s.
The next commit came 37 s after the loss of a tenth of the machines, and 30 s after that of the leader. The run had the bits of a twin on one machine.
No job has run on more than 512 separate machines.

Earlier releases made the following runs. Each time is that of one step, most of which was exchange.

| Workload | Machines | Seconds | Largest error |
| --- | --- | --- | --- |
| `halves-38`, a full vector of 4 TiB | 512 | 739 | 1e-14 |
| `uccsd-44-cr2` | 128 | 535 | 4e-14, on a stand-in |
| `uccsd-40` | 64 | 1,509 | 3e-14, on a stand-in |
| `uccsd-38` | 31 | 421 | 3e-15, on a stand-in |

All those errors were measured on circuits that factorise, or nearly so, because only their answers were known. No gate of `halves` joins the two halves of its qubits.
The stand-ins give each spin its own circuit (`python -m benchmarks.separate_spins`), or make a short sum of such products (`python -m benchmarks.few_products`).
qshard stores and computes these states in full, but such checks say less than one on an entangled state.

## Projections

These are **projections, not measurements**. No network faster than about 1.5 Gbit/s has been tested between separate machines. Each machine has one rank on 16 vCPUs, and the cluster has a failure and a slow machine every four hours.
The link has either 25 Gbit/s, or the 7.5 Gbit/s that a cloud typically sustains for a machine of that size.

```sh
qshard plan circuit.qasm FCIDUMP --ranks 512 --threads 16 --network-gbit 25 --core-speed 0.67 \
    --failures-per-day 6 --slow-machines-per-day 6 --steps 20000
```

| Workload | Machines | GiB each | TB sent a step | Step, s: 25 Gbit/s | 7.5 Gbit/s | Days for 20,000 steps: 25 Gbit/s | 7.5 Gbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `uccsd-38` | 16 | 9.7 | 0.58 | 27 | 53 | 6.2 | 12.3 |
| `lucj-38` | 32 | 10.3 | 1.3 | 42 | 64 | 9.8 | 14.9 |
| `uccsd-40` | 128 | 5.3 | 4.6 | 35 | 61 | 8.2 | 14.3 |
| `ladder-38` | 512 | 8.5 | 33 | 41 | 90 | 9.6 | 21.0 |
| `su2.linear-38` | 512 | 16.5 | 39 | 56 | 115 | 13.1 | 26.9 |
| `scramble-38` | 512 | 16.5 | 210 | 171 | 486 | 40 | 120 |

The *reference core*, `--core-speed 1`, is one vCPU of a busy AMD EPYC with AVX-512 (Zen 5). A vCPU with AVX2 alone has about 0.4. The machines that ran `halves-38` had 0.67, as has a busy Emerald Rapids, on whose real shards the rates are within 11% (`journal/true-rates.md`).

Leave a margin. The forecast assumes that H psi on a full vector gains as much over release 0.3.0 as it did on a Xeon. With the smaller gain of a fully busy EPYC, `ladder-38` and `su2.linear-38` would take about a tenth longer, so the latter may miss two weeks even at 25 Gbit/s.
On rate-limited links, steps took 1.3 to 2.4 times as long as the busiest link or core needed (`python -m benchmarks.busy_links`).
Forecasts from `cluster probe` have been between 19% too short and 27% too long. They are up to twice too short for many threads on a small state.

## Lost machines

*Useful time* is the committed steps times an undisturbed step, over the time that passed. Here `ladder-20` trained on eight network namespaces of one host, whose links were slowed until a step took about 30 s.
Each row is one run on shared cores, and ended with the bits of an undisturbed run. The test of new processes then took a quarter of a step. It now takes a whole one, so expect less.

| Losses | Useful time |
| --- | --- |
| One machine a step, with 10 s of notice | 93% |
| Three machines every three steps, with 10 s of notice | 96% |
| One machine every three steps, without notice | 78% |
| One machine a step, without notice, in steps of 165 s | 56% |

With no spare, going from 64 ranks to 63 made a step of `ladder-28` 6 to 9% longer on the test machine, and one of `uccsd-30` at most 3% (`python -m benchmarks.unequal_machines lost 64`).
Unequal machines help less than they could: doubling the cores of half of them made `uccsd-30` 0.85 to 1.28 times as quick, where 1.5 is ideal.

A withdrawal pauses all ranks while the machine's vectors cross its link. It needs a notice of 5 s, plus the time to send those vectors and one more.
A failure costs the work since the last commit or saved position, and about 13 s. `plan` forecasts the useful time, the notice and the spares from `--losses-per-hour`, `--burst` and `--failures-per-day`.

## Coordination

A step of `uccsd-16`, with its commit to a folder, took 4 ms on the test machine. On a busy machine, such steps now take about 2 ms more than with 0.4.0. With 4,000 simulated machines, etcd and steps of 3 s, the leader used 40 to 44% of an EPYC core and 410 MiB.
It confirmed 99% of commits within 1.1 s (`python -m benchmarks.coordination.machines 4000`).

## Memory

For one rank of `uccsd-38` or `ladder-38`, the forecast was 1% above the measured peak (`python -m benchmarks.shard_time`).
