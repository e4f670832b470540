# Performance, before release 0.4.0

This was a page of the manual. It is kept for its runs, each of which holds for the commit that it names. [Performance](../../docs/reference/performance.md) has the current figures.

This page has the measurements on one machine, each with its method. [Scaling](scaling.md) has those on separate
machines, [Capacity](capacity.md) those of memory and of forecasts, and Choosing an ansatz the
errors of each ansatz. The workloads are described under [Method](#method).

Each figure holds for the commit that it names: the one that was timed, or where that was not noted, the one that recorded it.
The first section has today's speed. Unless they say otherwise, the sections after the second are older than its gains, and than the checks of release 0.3.0.

## Against release 0.3.0

Seconds for a committed step, and for H psi within it, on 32 vCPUs of an AMD EPYC with AVX2 alone that ran nothing else. One rank has all the cores, unless the row says otherwise.
The releases ran in turn on three fresh seeds, at `99cb5829`, or `976ae266` where marked *. Figures are medians, with the range in brackets. Energies and gradient norms agreed to twelve decimals.

| Workload | Step in 0.3.0 | Step now | Gain | H psi in 0.3.0 | H psi now | Gain |
| --- | --- | --- | --- | --- | --- | --- |
| `uccsd-32` | 8.76 (7.91 to 8.77) | 3.69 (3.41 to 3.74) | 2.4 | 4.46 (4.17 to 4.63) | 1.51 (1.37 to 1.56) | 2.9 |
| `uccsd-34` | 27.8 (26.8 to 29.8) | 12.3 (12.2 to 13.3) | 2.3 | 17.8 (16.6 to 18.8) | 6.07 (6.06 to 6.56) | 2.9 |
| `uccsd-pennylane-30` | 2.67 (2.40 to 2.73) | 1.14 (1.08 to 1.19) | 2.3 | 0.91 (0.85 to 0.93) | 0.34 (0.32 to 0.35) | 2.7 |
| `uccsd-mp2-30` | 5.78 (5.45 to 6.05) | 1.59 (1.57 to 1.70) | 3.6 | 0.88 (0.81 to 0.89) | 0.34 (0.33 to 0.36) | 2.6 |
| `lucj-30` | 2.88 (2.68 to 2.92) | 1.80 (1.80 to 2.03) | 1.6 | 1.63 (1.50 to 1.67) | 0.66 (0.65 to 0.73) | 2.5 |
| `uccsd-30-cr2` | 0.45 (0.42 to 0.54) | 0.32 (0.31 to 0.35) | 1.4 | 0.093 (0.086 to 0.119) | 0.067 (0.063 to 0.072) | 1.4 |
| `ladder-28` | 9.01 (8.47 to 9.48) | 8.05 (8.02 to 8.55) | 1.1 | 3.11 (2.88 to 3.41) | 1.91 (1.88 to 1.97) | 1.6 |
| `hva-26` | 0.39 (0.36 to 0.39) | 0.38 (0.38 to 0.39) | 1.0 | 0.009 (0.009 to 0.010) | 0.010 (0.010 to 0.010) | 1.0 |
| `uccsd-32`, 8 threads * | 15.9 (15.7 to 18.2) | 8.93 (7.89 to 9.43) | 1.8 | 11.1 (10.9 to 12.4) | 4.31 (4.00 to 4.72) | 2.6 |
| `uccsd-32`, 16 ranks * | 11.8 (11.2 to 12.0) | 6.62 (6.20 to 6.95) | 1.8 | 5.14 (4.81 to 5.64) | 2.45 (2.41 to 2.50) | 2.1 |
| `uccsd-26`, 5 ranks * | 0.20 (0.19 to 0.21) | 0.18 (0.18 to 0.20) | 1.1 | 0.070 (0.066 to 0.070) | 0.042 (0.041 to 0.046) | 1.7 |

H psi leaves out the exchange between ranks. `pennylane` and `mp2` name other orders of UCCSD's gates, and `hva` is a Hubbard model's Hamiltonian variational ansatz.
`journal/rotated-measured.md` has every run, and the targets that were missed.
The times are those that `qshard train --json` prints. These commands time the same families on inputs of their own, where RELEASE is a checkout of 0.3.0:

    python -m benchmarks.sector_families uccsd-32 uccsd.pennylane-30 uccsd.mp2-30 lucj-30 --steps 2 --against RELEASE
    python -m benchmarks 'large/ladder-28$'    # and again with --source RELEASE/src

## The checks of release 0.3.0

Release 0.3.0 checks more of what a step computes from, and lets a majority of etcd's members confirm each commit.
The first four rows compare `4f6ec22` with `7153df1` on a 32-core AMD EPYC that ran nothing else, with one rank of 8 threads
(`python -m benchmarks.sector_families WORKLOAD --seed 1 --threads 8`). The others compare the commit that added a check with the code before it, on such a machine when busy.
Old and new ran in turn, three times each. Figures are medians in milliseconds, with the range in brackets.

| Work | Before | After |
| --- | --- | --- |
| A step of `uccsd-28` | 1,410 (1,080 to 1,420) | 1,350 (1,120 to 1,460) |
| A step of `lucj-28` | 2,710 (2,410 to 2,860) | 2,130 (2,020 to 2,160) |
| A step of `lucj-24` on the full vector | 1,060 (890 to 1,420) | 1,060 (1,010 to 1,340) |
| A step of `uccsd-16` | 4.2 (4.0 to 5.1) | 5.6 (5.3 to 6.4) |
| A gradient of an Ising ring of 24 qubits, on 4 ranks, at `3c7af0f` | 390 (301 to 394) | 445 (394 to 521) |
| Its energy alone | 147 (129 to 165) | 198 (162 to 202) |
| An energy in a sector of 26 qubits, on 4 ranks, at `3c7af0f` | 415 (381 to 464) | 494 (472 to 582) |
| A commit of 72 kB to three members of etcd: the majority's answer, at `3e5e646` | 10.0 (9.6 to 10.5) | 19.0 (17.7 to 19.1) |
| The same: asking whether each member may vote, at `49689f3` | 17.1 (15.9 to 17.6) | 20.8 (20.6 to 21.6) |

So on one rank the cost of a large step is lost in the noise, and the gain of `lucj-28` has no known cause. The checks were not timed on separate machines.

## Circuits that conserve electrons

One rank on 8 virtual cores of a Zen 5 machine whose other 24 were busy, at commit `e2fa85b`, on fresh seeds. Molecules are
half filled, except water. Seconds: the median of three runs, and in brackets the worst. Steps and H psi have since become [quicker](#against-release-030).

    python -m benchmarks.sector_families lucj-32 excite-32 uccsd-38-water --steps 2
    python -m benchmarks.sector_families lucj-28 lucj-30 --peer ffsim --steps 2
    python -m benchmarks.hamiltonian cluster-28 cluster-32 --pyscf --density

| Committed step | Second set of runs | First set | Prototype | Target |
| --- | --- | --- | --- | --- |
| `lucj-32` | 19.8 (20.4) | 20.6 (22.0) | 32.8 | 20 |
| `excite-32` | 20.8 (22.6) | 25.1 (27.3) | 35.9 | 25 |
| `uccsd-38-water` |  | 5.9 (6.1) | 11.7 | 9 |

During the first set, other programs also ran on those cores at times. The prototype of sector storage (`journal/sector-storage.md`)
ran once, between the sets, and commits nothing. At these widths each step passes its own checks, and runs must agree with each other.

| Work | qshard | Other program | Ratio | Target |
| --- | --- | --- | --- | --- |
| `lucj-28`, a step with its gradient | 1.15 (1.20) | 15.0, ffsim's energy alone | 13 | 8 |
| `lucj-30`, the same | 3.86 (4.05) | 37.1 | 9.6 | 8 |
| H psi of `cluster-28` | 0.335 (0.359) | 2.51 (2.61), PySCF's `contract_2e` | **7.5** | 8 |
| H psi of `cluster-32`, with other programs on the cores | 8.13 (8.16) | 61.9 (78.1) | **7.6** | 8 |
| Density matrices of `cluster-28` | 0.411 (0.417) | 2.76 (2.85), PySCF's `make_rdm12` | 6.7 | 1 |

ffsim ran once, and its energies agree to 1e-13. H psi is checked against a closed form. With AVX2 alone, steps at 28 qubits take 1.1 to 1.6 times as long.

**Memory**, as the peak proportional set size of all processes in two steps: 35.9 GiB for `uccsd-36` (target 48), and 2.46 GiB for
`uccsd-38-water` (target 2.5).

**Small states on 8 threads.** Milliseconds for the gradient of 1,200 random excitations, as the medians of seven calls in each of two rounds on a very busy machine, at `b7d6720`.
`spinorbit` keeps only the total count, and `free3` has three ancillas. From 16 qubits, spin-orbit circuits are still slower than in release 0.1.0, because each of their many passes moves the state between cores.
`python -m benchmarks.sector_families spinorbit-16 --threads 8 --against RELEASE` times the same circuits as committed steps.

| Workload | qshard | Release 0.2.0 | Release 0.1.0 |
| --- | --- | --- | --- |
| `spinorbit-14` | 18, 16 | 19, 19 | 17, 17 |
| `spinorbit-16` | **26, 31** | 34, 36 | 25, 21 |
| `spinorbit-18` | **55, 62** | 55, 54 | 34, 35 |
| `spinorbit-20` | **97, 100** | 102, 117 | 73, 90 |
| `spinorbit-22-free3` | **154, 158** | 170, 180 | 93, 112 |
| `excite-21-free3` | 52, 51 | 57, 73 | 68, 82 |

**Unusual sectors.** Seconds, by `python -m benchmarks.odd_sectors --seed 7`, with one thread a rank on the same machine, at `b7d6720`. Each is one run, or the slower of two. The values agree to twelve decimals.

| Call | qshard | Release 0.2.0 |
| --- | --- | --- |
| A variance at 34 qubits, 2 + 2 electrons, 20,000 two-electron terms that mix the spins | 0.77 | 7.8 |
| The same for 3 + 3 electrons and 5,000 terms | 1.2 | 26 |
| 2 + 2 electrons, 3,000 random Pauli terms of eight qubits | 1.8 | 2.3 |
| 3 + 3 electrons, 2,000 of four qubits | 8.2 | 24 |
| A gradient with `--storage sector` at 22 qubits, if only an idle qubit is conserved: 300 terms of X and Y, on 3 ranks | 8.2 | 48 |
| The same with 60 terms of X and Z, on one rank | 0.59 | 15 |

### Transpiled circuits and other starts

By `python -m benchmarks.kept_sectors`, for 38 qubits on 16 ranks of 16 cores, at `f2440b7`. Memory and step are forecasts, and planning is CPU time on a
busy machine. Ratios are to the same circuit on one determinant, or before transpiling at level 3. The last column is the measured ratio
for a gradient, by `--qubits 24 --ranks 1 --threads 8 --steps 4`, in one run.

| Circuit | GiB a rank | Step | Planning | Measured at 24 qubits |
| --- | --- | --- | --- | --- |
| `StatePrep` of three determinants | 9.5 (1.00) | 37 s (1.00) | 16 s | 1.00 |
| `Superposition`, with a work qubit in both | 18.7 (1.12) | 62 s (1.07) | 7 s | 1.14 |
| `initialize` | 9.5 (1.00) | 26 s (1.00) | 14 s | 1.14 |
| RY and three CX | 9.5 (1.00) | 26 s (1.01) | 13 s | 0.86 |
| Singlets by H and CX, against Givens rotations | 66 (0.95) | 55 s (0.96) | 10 s | 1.01 |
| LUCJ, routed on a line | 18.8 (1.00) | 77 s (0.79) | 20 s | 0.78 |
| LUCJ, routed on heavy-hex | 18.8 (1.00) | 78 s (0.80) | 24 s | 0.83 |
| `excitation_preserving`, transpiled | 70 (1.00) | 54 s (1.01) | 2 s | 0.80 |
| UCCSD, exported and transpiled | 5.4 (1.00) | 10 s (0.99) | 24 s | 0.92 |
| `ParticleConservingU1`, against `U2` | 70 (1.00) | 53 s (1.00) | 5 s | 0.97 |

## One irrep

Committed steps with 1,200 angles, on one rank and 8 virtual cores of a Zen 5 machine whose other cores were partly busy, at commit `145f1e4`.
Seconds are the median of the runs, and in brackets the worst. Energies and gradient norms agree between the releases to 1e-16.

    python -m benchmarks.sector_families uccsd-32-cr2 uccsd-32-benzene --against RELEASE --peer pyscf-symm --steps 2

| Workload | Order | Runs | Step | GiB | Release 0.2.0 | Gain | H psi | PySCF's symmetric H psi |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `uccsd-32-cr2` | 8 | 3 | 1.39 (1.40) | 0.64 | 7.86 (8.88) | 5.6 | 0.35 | 3.6 |
| `uccsd-32-benzene` | 8 | 3 | 1.10 (1.15) | 0.81 | 7.07 (7.51) | 6.4 | 0.34 | 3.2 |
| `excite-32-cr2` | 8 | 1 | 3.53 | 0.85 | 20.0 | 5.7 | 0.33 | 4.3 |
| `uccsd-32-butadiene` | 4 | 1 | 1.70 | 1.15 | 5.86 | 3.4 | 0.90 | 7.2 |
| `uccsd-32-formic` | 2 | 1 | 3.39 | 1.78 | 6.45 | 1.9 | 1.89 | 15.3 |
| `uccsd-34-cr2` | 8 | 3 | 3.46 (3.58) | 1.61 | | | 1.23 | |
| `uccsd-38-cr2` | 8 | 1 | 43.5 | 16.7 | | | 20.1 | |
| `uccsd-40-cr2`, on 16 cores at `c7ec632` | 8 | 1 | 105 | 64.6 | | | 46.2 | |

## Exact states

    python -m benchmarks.exact_states --ranks 1 3 16
    python -m benchmarks.exact_speed 16 [--pyscf]

On 30 degenerate, stretched and open-shell molecules, `exact` is within 5e-10 of PySCF: for one state on 1, 3 and 16 ranks, and for three states on 3.
One state takes 3 to 34 applications of H, but 78 to 105 for stretched H8, H9 and C2. Three states take 15 to 581, with a median of 33, and water's three in 24 qubits take 40.

| Whole command | Machine | Applications | Time | GiB |
| --- | --- | --- | --- | --- |
| (16, 16) without symmetry, median of three runs | 32 idle EPYC cores | 18 | 41 s | 5.4 |
| The same by PySCF, one run | The same | | Unfinished after 600 s | 36, projected from 2.6 at (14, 14) |
| Cr2 in 38 qubits, one irrep, one run | About 13 cores of a busy machine | 29, and 29 trials | 32 minutes | 33 in its four vectors |

That Cr2 is the one above: 1.5 Å, def2-SVP, 18 electrons in 19 orbitals. Its lowest ¹Ag energy is -2086.13816259, with a residual of 2e-5.
These circuits were trained by `solve`, and their energies include its spin penalty of 0.08 S².

| Circuit | Angles | Steps | Error, mHa |
| --- | --- | --- | --- |
| Hartree-Fock | 0 | | 482.6 |
| `uccsd`, to a gradient of 7e-5 | 1,522 | 13 | 10.4 |
| `adapt`, on its way | 317 | 18 | 8.7 |
| `adapt`, stopped while its energy still fell | 929 | 22 | 4.5 |

## Training on the full vector

These figures, and those for forward runs, encodings and other libraries, are for the full vector in release 0.1.0.

![Each case's ratio and its target](performance.svg)

The upper panel and `ladder-28-ranks` are from machine A, and the rest from machine B.

| Machine | Cores | Peak arithmetic | Memory, read and written |
| --- | --- | --- | --- |
| A: AMD Zen 5, AVX-512 | 32 virtual | 720 to 1,230 G FMA/s | 195 to 236 GB/s |
| B: AMD EPYC, AVX2 only | 32 virtual | 200 to 310 G FMA/s | 100 to 115 GB/s |

Both share their hosts, and repeated timings differ by about a tenth. Figures for A are from commit
`fc8337d`, and those of `volume` from `6a5201e`.

Seconds from one commit to the next, on one rank with 32 threads, on machine A.

| Workload | qshard | Best peer | Ratio | Target |
| --- | --- | --- | --- | --- |
| `ladder-24` | 0.303 | 32.5, Qulacs with PySCF | 107 | 100 |
| `scramble-24` | 0.641 | 33.2, Qulacs with PySCF | 52 | 40 |
| `ladder-20` | 0.034 | 1.77, Qulacs with PySCF | 53 | 10 |
| `scramble-20` | 0.061 | 1.70, Qulacs with PySCF | 28 | 10 |
| `ladder-16` | 0.0088 | 0.219, Lightning with PySCF | 25 | 5 |
| `scramble-16` | 0.0145 | 0.365, Qulacs with PySCF | 25 | 5 |
| `ladder-28` | 4.56 | | | 5 s |
| `ladder-28` on 16 ranks of 2 threads | 5.76 | | 1.26 times one rank's | 1.3 |

With kernels cached, the first step at 20 qubits is committed 2.3 to 2.6 s after the command (target
3). Reading and planning `ladder-38` for 512 ranks takes 8.9 s (target 60).

### Where the time goes

Seconds, and in brackets the share of the machine's arithmetic and memory peaks. Only necessary work
counts: one FMA a double for each rotation (three in the adjoint) or matrix element, and one trip
through memory for each pass. "Other" is clearing, digests and checks.

| Workload | Forward | Hamiltonian | Adjoint | Other |
| --- | --- | --- | --- | --- |
| `ladder-24` | 0.050 (47%, 35%) | 0.102 (30%, 19%) | 0.130 (55%, 29%) | 0.017 |
| `scramble-24` | 0.134 (35%, 56%) | 0.166 (36%, 11%) | 0.315 (45%, 54%) | 0.022 |
| `ladder-28` | 0.749 (51%, 38%) | 1.86 (49%, 17%) | 1.88 (61%, 34%) | 0.068 |

## Forward runs

Seconds. The targets are 4 times the best peer in double precision, and no slower than qsim in single
precision. That best peer is Lightning-Kokkos, except that Aer wins `qft-28`.

| Workload | qshard on A | Ratio, double | Ratio, qsim | qshard on B (`6632c6d`) | Ratio, double | Ratio, qsim |
| --- | --- | --- | --- | --- | --- | --- |
| `qft-26` | 0.131 | 17 | 6.9 | 0.220 | 16 | 7.0 |
| `random-26` | 0.416 | 4.9 | 1.2 | 0.515 | 7.5 | 1.8 |
| `volume-26` | 0.206 | 5.6 | 1.5 | 0.563 | 4.5 | 1.04 |
| `qft-28` | not timed | | | 0.785 | 20 | 10 |
| `random-28` | 0.984 | 12 | 2.1 | 2.11 | 9.5 | 2.1 |
| `volume-28` | 0.92 | 7.2 | 1.5 | 2.13 | 5.7 | 1.2 |

Another run of `volume-26` on A gave 0.334 s, and ratios of 4.8 and 1.1.

## Parities

Seconds for an energy and its gradient with tapered qubits, and in brackets how many times quicker that is than `--storage full`.
`python -m benchmarks.tapering` takes the quickest of two or four evaluations, on 8 cores of a busy AMD EPYC machine, at `5429450`. The two storages agreed to 7e-14.

| Model | Memory | 24 qubits, 12 layers | 26 qubits, 12 layers | 28 qubits, 6 layers | 26 qubits, 12 layers, 8 ranks |
| --- | --- | --- | --- | --- | --- |
| Transverse-field Ising ring | 1/2 | 0.22 (1.8) | 0.83 (1.6) | 1.49 (2.3) | 1.48 (1.6) |
| QAOA for MaxCut | 1/2 | 0.33 (1.8) | 1.15 (1.9) | 2.44 (2.5) | 1.37 (2.0) |
| XY chain | 1/2 | 0.26 (1.3) | 1.13 (1.3) | 1.78 (2.3) | 1.20 (1.6) |
| XYZ chain from singlets | 1/4 | 0.14 (2.4) | 0.61 (2.6) | 0.90 (4.0) | 0.89 (2.0) |
| Pairing of two spins | 1/4 | 0.047 (2.7) | 0.20 (2.9) | 0.30 (3.8) | 0.23 (3.0) |

## Encodings

A step on machine B at commit `c47510a`, against interleaved Jordan-Wigner at the same width.

| Workload | Seconds | Times as long | Target |
| --- | --- | --- | --- |
| `ladder-24`, blocked spins | 0.727 | 1.05 | The same |
| `ladder-24`, parity | 0.810 | 1.17 | 5 |
| `ladder-24`, Bravyi-Kitaev | 0.685 | 0.99 | 5 |
| `ladder-24`, parity tapered from 26 qubits | 1.05 | 1.52 | 5 |

## Small circuits

Milliseconds for a call through PennyLane, on 12 qubits, or on 8 with 1,000 shots. The cases are those of
`python -m benchmarks.small_calls [DEVICE]`, at `adeaa7d` on 8 virtual cores of a busy AMD EPYC. The three took turns, and each figure is the middle of
three rounds' medians, with qshard's worst in brackets. Lightning had one thread, which was quicker than many.

| Call | Release 0.2.0 | qshard | lightning.qubit |
| --- | --- | --- | --- |
| New random circuit of 120 gates, spin model | 207 | 41 (49) | 15 |
| The same with its gradient | 225 | 53 (55) | 30 |
| New random circuit of 40 gates, one Z | 182 | 32 (34) | 6 |
| New random circuit, `probs` | 208 | 44 (48) | 17 |
| New random circuit, H6 | 290 | 73 (80) | 98 |
| Growing layers of RY and CZ, spin model | 174 | 33 (34) | 8 |
| Growing circuit of excitations, H6 | 271 | 57 (322) | 101 |
| The same with its gradient | 289 | 50 (55) | 100 |
| 40 new excitations, H6 | 222 | 60 (69) | 91 |
| A known circuit with new angles | 18 | 16 (16) | 13 |
| Shots: energy of H4 | 408 | 80 (86) | 233 |
| The same with a shot vector | 913 | 85 (87) | 606 |
| Its gradient by two angles | 5,541 | 635 (667) | 1,675 |
| Shots: a spin model's gradient by 24 angles | 988 | 555 (568) | 728 |
| Shots: `counts` | 22 | 18 (19) | 18 |
| Shots: `sample` | 21 | 17 (19) | 10 |

With a small observable Lightning stays quicker, since qshard compiles each new circuit and sends it to another process.

## Applying a Hamiltonian

Seconds for H psi within a training step, on Zen 5 cores, at `774bc2d`. Other jobs shared those cores, so times are
high and the ratios are more reliable. The programs ran alternately, each on a fresh seed, and every energy was checked
against a closed form to 1e-10. Figures are medians of three, or single runs where marked *.

    python -m benchmarks.hamiltonian water-32 cluster-32 --pyscf --peak
    python -m benchmarks.hamiltonian cluster-24 complex-24 complex-24-dense --threads 1

| 8 threads | qshard | PySCF | Ratio |
| --- | --- | --- | --- |
| `water-32` | 0.86 | 13 | 15 |
| `water-38` * | 11 | 266 | 25 |

PySCF runs `contract_2e`. Half filling and density matrices are [above](#circuits-that-conserve-electrons).
The machine was busiest for `water-38`. At a quieter time qshard took 2.9 s.
`cluster-32` did one multiply-add for each element of H at 57% of the peak that those cores gave just after.

| 24 qubits, one thread | Sector | Full vector |
| --- | --- | --- |
| Real integrals and state | 0.080 | 1.4 |
| Real integrals, complex state | 0.13 | 2.7 |
| Complex integrals | 0.27 | 4.3 |
| With one-electron spin-orbit coupling | 1.6 | 5.9 |
| With two-electron spin-orbit coupling | 6.5 | 18 * |
| Hubbard ladder | 0.013 | |

With spin-orbit coupling the sector is three times as large. Below 14 qubits H psi takes about 0.1 ms, most of it in calls.

That table is of electron passes. Dense real integrals on a filled vector take rotated bases. These are seconds of one rank's passes and shuffles, scaled up from slices of its shard,
on an EPYC with AVX2 (medians of three, by `journal/rotated-full-vector/passes.py` at `7476c58`). `ladder-28` on 32 threads is [above](#against-release-030).

| Workload | Threads | qshard | Release 0.3.0 |
| --- | --- | --- | --- |
| `ladder-28` | 8 | 4.7 | 8.6 |
| `ladder-38`, one rank of 512 | 32 | 21 | 32 |
| `su2-linear-38`, one rank of 512 | 32 | 37 | 65 |

## Reading operators

Seconds to read two million terms of about 26 factors on 60 qubits, by `python -m benchmarks.operator_files`. Each is one run on a busy machine, at `3ec2bc9`.

| Written as by | qshard | Release 0.2.0 |
| --- | --- | --- |
| OpenFermion | 17 | 16 |
| Hand, as in `0.5 X0 Y1` | 28 | 194 |
| PennyLane | 38 | 250 |
| Cirq | 37 | 250 |
| Qiskit's `SparseObservable` | 35 | 205 |

## Planning

By `python -m benchmarks.planning_growth`, at `0684c8d`. These are CPU seconds on one core
of a busy x86 server, and the added peak memory, for a training step of 24 qubits on 512 ranks.

| Circuit | 40,000 gates | 400,000 gates |
| --- | --- | --- |
| RY and CX ladder | 5.1 s, 40 MiB | 42 s, 400 MiB |
| Random gates | 10 s, 65 MiB | 99 s, 774 MiB |
| Trotter steps | 2.6 s, 40 MiB | 27 s, 423 MiB |
| Exported excitations | 1.2 s, 35 MiB | 15 s, 346 MiB |

## ADAPT-VQE

With default settings on 8 cores of a busy machine, against PySCF's full CI, by `python -m benchmarks.adapt_accuracy` at `2d7fccd`. The target is
1.6 mHa, or 0.002 t for the Hubbard lattice (3 by 2, half filled, U = 4 t). Times include 3 s for starting the processes. Water was run twice.

| Problem | Qubits | Angles, steps and seconds to the target | The same at the end | Final error, mHa or 0.001 t |
| --- | --- | --- | --- | --- |
| N2, 1.1 Å, cc-pVDZ, 10 electrons in 12 orbitals | 24 | 150, 11, 8 | 403, 41, 18 | 0.22 |
| The same at 2.0 Å | 24 | 449, 44, 17 | 722, 83, 30 | 0.39 |
| H10, 1.5 Å, STO-3G | 20 | 1,001, 55, 15 | 1,508, 92, 23 | 0.75 |
| Triplet O2, 6-31G, 12 in 8 | 16 | 21, 7, 4 | 51, 25, 6 | 0.02 |
| Hubbard, in the orbitals of U = 0 | 12 | 49, 36, 6 | 74, 69, 8 | 0.24 |
| Hubbard, on the sites | 12 | 515, 97, 9 | 621, 122, 11 | 0.13 |
| Water, by the tutorial's command | 38 | 910, 17, 280 and 430 | 1,232, 25, 500 and 650 | 0.58 |

Those runs appended each round. With insertion, at `fe111075`, water reaches the target with 837 angles in 14 steps, and in 66 s on 32 vCPUs.
A step of 1,200 angles in 40 qubits is projected to take 48 s on 32 machines of 64 cores and 30 Gbit/s (`python -m benchmarks.adapt_stand_in`).

`python -m benchmarks.adapt_pennylane` is an ADAPT loop on PennyLane's lightning.qubit, with its native qubit excitations,
adjoint gradients and SciPy's BFGS. Each cell has the angles, steps and seconds to the target, on one core, at the same commit. Only
qshard's times include starting.

| Problem | Qubits | qshard | Lightning, one gate a round | Lightning, ten a round |
| --- | --- | --- | --- | --- |
| Hubbard, in orbitals | 12 | 49, 36, 3.8 | 85, 633, 13 | 100, 177, 6.3 |
| H6, 1.5 Å | 12 | 48, 18, 4.7 | 118, 833, 48 | 130, 225, 13 |
| Triplet O2 | 16 | 21, 7, 3.6 | 25, 96, 81 | 40, 25, 22 |
| H8, 1.5 Å | 16 | 254, 32, 6.2 | not run | thirty a round: not there after 600 |

In a closed shell most of qshard's angles drive two gates, and each of Lightning's one.

## Target states

`python -m benchmarks.target_states` compares `FciSolver` with PySCF's own solver, on active spaces with close or competing states:
near-degenerate, stretched, open-shell, linear and with transition metals, of 8 to 20 qubits. The solver's constants were chosen on other spaces. The figures are from `fb2c8cb`.

| Arguments | Spaces | Within 0.1 mHa | Largest error |
| --- | --- | --- | --- |
| `held-out` | 50 | 50 | 0.01 mHa |
| `second-held-out` | 24 | 24 | 0.007 mHa |
| `held-out --survey 256`, with no more knowledge than in a large space | 50 | 50 | 0.01 mHa |

The first set led to two changes of the solver, and the second was written after them; `journal/target-states.md` has every run. Most spaces
take under 1 s on one core of a busy machine, and stretched CO in 20 qubits takes 30 to 65 s. In seven, PySCF's solver by default
stays 1.5 to 30 mHa above the lowest state, which it finds from a random start.

## PySCF's CASCI and CASSCF

`python -m benchmarks.fci_solver --threads 1` gives the seconds from a converged mean field to the end, in 6-31G. These are the ranges of two to five runs on a
busy machine, each in a new process, at `fb2c8cb`. `--storage auto` puts the solver on a rank, and that time includes starting it.

| Task | Qubits | `FciSolver` | On a rank | PySCF's solver |
| --- | --- | --- | --- | --- |
| N2, CASCI(6, 6) | 12 | 1.0 to 1.4 | 11 to 12 | 0.07 |
| N2, CASCI(10, 10) | 20 | 4.3 to 8.0 | 35 to 39 | 0.3 |
| Water's geometry, by CASSCF(4, 4) | 8 | 2.7 to 4.8 | 45 | 1.3 to 1.7 |

## Optimizers

On 30 problems of 42 to 1,200 parameters, `lbfgs` needed a median of **0.41** times as many steps as `--history 10` to come
within 1e-6 of the latter's final energy (at a gradient of 1e-5, or after 1,000 steps). Each ratio is the median of three starts, at `b6dc511`.

| Circuits | Problems | Ratios |
| --- | --- | --- |
| `uccsd`, one layer, which either method finishes within 20 steps | 6 | 0.21, 0.26, 0.57, 0.62, 0.80, 0.89 |
| `uccsd`, two layers | 2 | 0.22, 0.71 |
| `lucj` | 5 | 0.14, 0.20, 0.20, 0.36, 0.97 |
| `kupccgsd` and `givens` | 7 | 0.15, 0.23, 0.27, 0.40, 0.59, never, never |
| Hardware-efficient | 6 | 0.07, 0.35, 0.49, 0.86, 0.89, never |
| A spin model's own terms as gates | 4 | 0.19, 0.30, 0.43, never |

"Never" means that it did not get as low within 1,000 steps, as in 13 of the 90 runs. These circuits have many minima, and
the two methods take different paths. No constant was tuned on these problems, but two of them guided how a full basis
is cut down. The command is `python -m benchmarks.optimizers steps`, and again with `--set second`.

A whole step of 1,200 angles on 12 qubits, with its commit to a folder and a full basis, took these milliseconds. Each
figure is the median, and the range, of five runs of 64 steps, on eight cores of a busy machine
(`python -m benchmarks.optimizers cost`, at `d604467`).

| Ranks | `adam` | `lbfgs --history 10` | `lbfgs` |
| --- | --- | --- | --- |
| 1 | 3.5 (3.2 to 5.9) | 5.2 (4.6 to 17.6) | 8.5 (6.3 to 15.6) |
| 4 | 11.1 (9.1 to 25.0) | 18.8 (9.6 to 26.5) | 22.6 (12.4 to 32.5) |

Through 11,000 such steps on three members of etcd, each database stayed between 48 and 57 MiB
(`python -m benchmarks.optimizers soak`).

## Exchange on one machine

Two ranks over loopback, on 32 idle vCPUs of an EPYC. Each sends as much as it receives. The ranges are
those of three runs of `python benchmarks/remap_loopback.py`, at `3002430`.

| | GB/s each way | Core-seconds a GB |
| --- | --- | --- |
| Plain Python sockets: 16 links, 2 MiB a call | 4.6 to 5.3 | 1.20 to 1.27 |
| An encrypted remap | 5.7 to 6.4 | 1.76 to 1.77 |

At `ac929f9`, on a virtual machine of 8 cores, four `ladder-30` steps from two alternating runs took 60 to 67 s on one rank, and 80 to 91 s on two over TCP.
The ratio of the medians is **1.41**, and the target 1.3. Those steps overlapped their remaps, which ranks now do not on so quick a network.
For `ladder-28` on 8 cores of a busy machine, that lowers the ratio from 1.40 to 1.31 (medians of four steps in turn, against two on one rank).

On a quicker Zen 5, the forecast's `--core-speed 1`, a gigabyte takes 0.9 core-seconds, or 0.5 with
`encrypt_chunks = false`, and a message 32 µs more. The forecast charges these, unless
`qshard cluster probe` has measured the site's own.

A committed step at 30 qubits, half filled, on the first machine, by `python benchmarks/rank_counts.py FOLDER --ranks 1 16` at `3002430`. The ranges are of
two or three runs. `lucj` and `excite` were measured with 32 shards, where the planner now takes 16.

| Family | 1 rank of 32 threads, s | 16 ranks of 2, s | Ratio | Release 0.1.0 on 16 ranks, one run, s |
| --- | --- | --- | --- | --- |
| `uccsd` | 1.69 to 1.91 | 2.38 to 2.41 | 1.40 to 1.41 | 8.6 |
| `lucj` | 3.88 to 4.37 | 5.36 to 5.45 | 1.25 to 1.38 | 14.5 |
| `excite` | 5.27 to 9.49 | 8.35 to 9.41 | 1.6, without one disturbed run | 36.4 |

So on one machine, one rank with all the cores is quickest.

## Number of remaps

Forward remaps with nine global qubits (512 ranks) at `b703f35`, beside Qulacs 0.6.14's planner at its best
setting. Qulacs always starts from the identity layout, so qshard is counted from there too. The
swaps that restore Qulacs's layout at the end are left out.

| Circuit | Qubits | qshard | From the identity | Qulacs |
| --- | --- | --- | --- | --- |
| `ladder` | 38 | 4 | 4 | 4 |
| `scramble` | 38 | 21 | 21 | 36 |
| `excite` | 38 | 59 | 60 | 131 |
| `qft` | 38 | 1 | 2 | 2 |
| `random` | 38 | 3 | 3 | 3 |
| `volume` | 38 | 3 | 4 | 5 |
| LUCJ for water, exported by Qiskit | 38 | 5 | 5 | 5 |
| QASMBench quantum volume | 32 | 11 | 12 | 32 |
| QASMBench W state | 36 | 1 | 2 | 2 |
| MQT Bench `su2random` | 34 | 4 | 4 | 4 |
| MQT Bench amplitude estimation | 31 | 1 | 2 | 2 |

`python -m benchmarks.remaps 9 FILE...` prints these columns for any OpenQASM files, and
`qshard plan` counts a whole step. These are stages of qubits; stages of parities take
15 remaps for `scramble`. The first six are the [benchmark families](#method);
other random seeds change their counts by one or two.

## Losing a rank

These are **forecasts** of `qshard plan --planned-ranks`, for 16 cores and 25 Gbit/s. None has been measured.

| Run | Ranks | A step is longer by |
| --- | --- | --- |
| `uccsd-38` | 64 to 63, and to 48 | 1%, 48% |
| `uccsd-32` | 16 to 15, and 8 to 7 | 7%, 41% |
| `ladder-38` | 512 to 511, and to 448 | 18%, 73% |
| `ladder-38` | 64 to 63 | 10% |
| `ladder-28` | 16 to 15, and 8 to 7 | 39%, 89% |

## Several ranks on a machine

This is what a rank sends to other machines in a step, in units of its part of one vector, by
`qshard plan --ranks-per-machine` at `b1bc1fd`:

| Ranks a machine | 1 | 2 | 4 | 8 | 32 |
| --- | --- | --- | --- | --- | --- |
| `ladder-38`, 512 ranks | 26.6 | 26.3 | 25.5 | 24.1 | 19.4 |
| `scramble-38`, 512 ranks | 76.5 | 76.0 | 75.1 | 73.2 | 57.6 |
| `excite-38`, 512 ranks, zeros counted | 190 | 188 | 185 | 178 | 150 |
| `ladder-30`, 64 ranks | 24.3 | 23.6 | 22.1 | 19.2 | 10.0 |
| `scramble-30`, 64 ranks | 77.7 | 73.6 | 69.6 | 61.6 | 26.5 |

## Sharing a cluster

Four nodes of two slots on 8 cores of one machine, by `benchmarks/sharing.py` at `40dc9c5`. Other work kept the machine's
load between 20 and 130, on 32 cores.

| Measure | Result |
| --- | --- |
| 32 one-rank runs of `uccsd-24`, 30 steps each, with the same bits either way | 34.8 s as one sweep, and 239 s in turn: 6.9 times sooner. A second trial, on a busier machine, gave 6.1 |
| From the call of `evaluate` (`lucj-24`, 2 ranks) to its start, beside a run on 6 slots | 0.8 s, and at most 1.2 s in 7 calls, planning included |
| The same beside a run on all 8 slots, with steps of 10.5 s | 3.7 s, and at most 8.4 s. At most one step was committed meanwhile |
| The error of the progress estimate, in gradients and density matrices of 11 to 18 s | 7 to 14 percentage points in the median, and at most 25 |

The leader's cost, by `python -m benchmarks.coordination.jobs` at `4f6ec22`: a real coordinator and a directory ledger that holds 2,000 old runs, with
1,000 stand-in machines of one slot, and runs of 10 ranks and 1,200 parameters whose steps take 2 s. This is one run on a busy machine, partly under a sampling profiler.

| Load | Of one core | Memory |
| --- | --- | --- |
| No job | 10% | 380 MiB |
| 100 runs, 49 commits a second | 73% | 466 MiB |
| And 100 more that wait | 62% | 489 MiB |

A step is committed every 2.16 s (2.86 s at the 99th percentile), and a run that waits has its ranks 0.28 s after another is stopped.
The leader answers `cluster status` in 23 to 79 ms. Just after a change of leader it must first read every run.

## Every call

`python -m benchmarks.calls` times the documented functions, adapters and commands, each beside a *yardstick*, and checks its answer. The yardstick is another
library's call for the same answer, or else qshard's own call for comparable work. These are the five worst gaps, with calls of one cause together:

| Calls | Worst case | Why |
| --- | --- | --- |
| [`FciSolver`](#pyscfs-casci-and-casscf) | CASCI: 3.9 s at 8 qubits on 8 ranks, 860 times PySCF's own solver. CASSCF: 230 s at 16 qubits, 180 times | Each solution is a run of ADAPT-VQE, with its processes, saved steps and checks of convergence |
| `solve` for a small molecule | 16 s with `adapt` at 16 qubits on 8 ranks, 200 times PySCF's CASCI. On one rank, 11 times | It first surveys the lowest states, and then trains. More ranks only add waiting at this size |
| The first call on a new circuit | 0.2 s at 8 qubits on 8 ranks, 69 times ffsim's energy. On one rank, 11 times | Planning, and loading the plan into the ranks |
| Small requests to other processes | `watch` of an ended run: 43 ms, 22 times `history`. A variance of 8 qubits on 8 ranks: 50 ms, 17 times ffsim's | `watch` connects to the coordinator twice. An analysis is two requests, which pass through four processes |
| Commands that compute | `qshard solve`: 17 s at 24 qubits on 8 ranks, 10 times a PySCF script for one energy. None took under 4 s | Starting Python, the cluster's processes and the kernels. A `Connection` pays that once |

| Input | Small | Large |
| --- | --- | --- |
| A hydrogen cluster with a complex LUCJ circuit, for the functions and commands | 8 qubits | 24 |
| A Heisenberg chain with six layers of RY, RZ and CX, for PennyLane, Qiskit and the other rows beside Lightning | 8 qubits | 20 |
| N2, for `solve`, the exact energies and PySCF | 8 qubits | 16 |
| Shots, and steps in a history | 1,000 and 20 | 100,000 and 1,000 |

Each cell has the seconds for a size and a number of ranks, and in brackets the ratio to the yardstick. After one untimed call, a time is the median of three, or of as many as begin
within two seconds. Calls in Python share a `Connection`. Calls that use no ranks are timed once for each size. `probe`, `node` and serving metrics run for as long as they are told, and are left out, as are `verify` and PySCF's large input on 8 ranks.

The table was measured once, at commits `ae81feb` to `f7c580f`, on 8 virtual cores of a busy AMD EPYC, where timings varied up to twofold. Those cores were reserved for the small inputs and
for most large ones on one rank. For the commands and the rest they were shared, and the other libraries' OpenMP had one thread.

| Call | Yardstick | small, 1 | small, 8 | large, 1 | large, 8 |
| --- | --- | --- | --- | --- | --- |
| PySCF CASCI | PySCF CASCI | 1.7 (320) | 3.9 (860) | 6 (82) |  |
| solve, adapt | PySCF CASCI | 0.41 (75) | 0.58 (130) | 2.4 (11) | 16 (200) |
| PySCF CASSCF | PySCF CASSCF | 6.6 (7.3) | 14 (16) | 230 (180) |  |
| solve | PySCF CASCI | 0.25 (45) | 0.32 (72) | 1.2 (5.3) | 2.8 (35) |
| evaluate, a new circuit | ffsim energy | 0.035 (11) | 0.2 (69) | 0.52 (0.42) | 2.3 (1.4) |
| watch | history | 0.043 (22) |  | 0.057 (7.3) |  |
| analyze, variance | ffsim variance | 0.018 (6.5) | 0.05 (17) | 0.19 (0.23) | 0.57 (0.34) |
| analyze, run | ffsim energy | 0.018 (5.8) | 0.039 (14) | 0.11 (0.092) | 0.36 (0.21) |
| qshard solve | PySCF script | 6 (4.4) | 6.2 (4.3) | 10 (5) | 17 (10) |
| analyze | ffsim energy | 0.012 (4) | 0.027 (9.7) | 0.11 (0.087) | 0.19 (0.11) |
| analyze, RDMs | ffsim, PySCF RDMs | 0.016 (6.5) | 0.025 (8) | 0.21 (0.26) | 0.4 (0.15) |
| qshard demo | PySCF script | 5.7 (4.2) | 11 (7.3) | 5.4 (2.6) | 9.8 (5.9) |
| evaluate | ffsim energy | 0.0075 (2.4) | 0.02 (7.1) | 0.088 (0.073) | 0.4 (0.24) |
| qshard sweep | PySCF script | 4.5 (3.3) | 5.6 (3.9) | 6.4 (3) | 11 (6.6) |
| PennyLane gradient, molecule | gradient, Python | 0.034 (3.8) | 0.039 (2.5) | 0.34 (6.3) | 0.39 (3.7) |
| PennyLane new circuit | Lightning new circuit | 0.031 (3.4) | 0.086 (6.1) | 0.13 (0.16) | 0.23 (0.28) |
| qshard evaluate | PySCF script | 5 (3.7) | 5.3 (3.7) | 6.3 (3) | 9.9 (6) |
| qshard analyze | PySCF script | 5.8 (4.3) | 5.1 (3.5) | 5.8 (2.8) | 9.8 (5.9) |
| ci_matrix | ffsim state | 0.014 (3.5) | 0.031 (5.4) | 0.36 (0.67) | 0.39 (0.29) |
| load_molecule, FCIDUMP | PySCF reader | 0.0014 (5.3) |  | 0.034 (3.9) |  |
| qshard train | PySCF script | 4.2 (3.1) | 5.3 (3.7) | 5.5 (2.6) | 7.5 (4.5) |
| qshard simulate | PySCF script | 4.6 (3.4) | 6.4 (4.4) | 4 (1.9) | 4.6 (2.8) |
| qshard overlap | PySCF script | 4.5 (3.3) | 6.3 (4.3) | 4.8 (2.3) | 6.7 (4) |
| simulate, shots | ffsim samples | 0.0076 (1) | 0.023 (3.6) | 0.036 (0.056) | 0.072 (0.12) |
| overlap | ffsim overlap | 0.013 (1.3) | 0.033 (3.5) | 0.075 (0.096) | 0.092 (0.089) |
| simulate, amplitudes | Lightning state | 0.0057 (0.36) | 0.0096 (0.57) | 1.4 (1.8) | 1.4 (3.5) |
| write_report | Matplotlib | 0.36 (1.5) |  | 0.91 (3.4) |  |
| simulate, largest | ffsim state | 0.0086 (2.1) | 0.02 (3.4) | 0.029 (0.054) | 0.21 (0.16) |
| qshard resume | PySCF script | 4.3 (3.1) |  | 2.7 (1.3) |  |
| evaluate, files | gradient | 0.027 (3.1) | 0.052 (2.6) | 0.31 (2.1) | 0.69 (2.2) |
| PennyLane convert | Lightning gradient | 0.052 (3) |  | 0.14 (0.038) |  |
| qshard cluster, 9 commands | `evaluate --gradient` | 13 (2.7) | 16 (2.8) | 15 (2.1) | 23 (2.4) |
| simulate, marginals | ffsim state | 0.0073 (1.8) | 0.016 (2.8) | 0.03 (0.055) | 0.053 (0.039) |
| overlap, composed | ffsim overlap | 0.015 (1.5) | 0.026 (2.8) | 0.084 (0.11) | 0.16 (0.16) |
| qshard plan | PySCF script | 3.1 (2.3) | 4 (2.8) | 3.8 (1.8) | 4.4 (2.7) |
| qshard report | PySCF script | 3.7 (2.7) |  | 2.8 (1.3) |  |
| load_molecule, geometry | PySCF integrals | 0.11 (2.6) |  | 0.13 (2.1) |  |
| metrics | gradient | 0.021 (2.4) |  | 0.018 (0.13) |  |
| qshard ansatz | PySCF script | 1.5 (1.1) |  | 5.1 (2.4) |  |
| simulate, run | first gradient | 0.091 (2.4) | 0.27 (1.3) | 0.21 (0.66) | 0.23 (0.19) |
| sweep, 2 starts | 10 gradients | 0.22 (2.4) | 0.59 (1.9) | 1.3 (1.1) | 6.8 (0.98) |
| status | gradient | 0.021 (2.4) |  | 0.023 (0.16) |  |
| PennyLane vn_entropy | Lightning density_matrix | 0.027 (2.2) | 0.035 (1.8) | 0.56 (0.55) | 0.67 (1.6) |
| PennyLane gradient, FixedHamiltonian | gradient, Python | 0.019 (2.1) | 0.025 (1.6) | 0.081 (1.5) | 0.1 (0.99) |
| resume | 10 gradients | 0.17 (1.9) | 0.48 (1.6) | 1.2 (0.97) | 6.5 (0.93) |
| train | 10 gradients | 0.17 (1.9) | 0.44 (1.5) | 1 (0.85) | 3.5 (0.5) |
| compose, inverse, bind | Qiskit compose | 0.0038 (1.8) |  | 0.0077 (1.7) |  |
| PennyLane probs | Lightning probs | 0.024 (1.8) | 0.027 (1.4) | 0.22 (0.43) | 0.76 (1.8) |
| PennyLane state | Lightning state | 0.022 (1.4) | 0.03 (1.8) | 0.35 (0.44) | 0.47 (0.58) |
| write_fcidump | PySCF reader | 0.00048 (1.8) |  | 0.013 (1.5) |  |
| train, lbfgs | 10 gradients | 0.16 (1.7) | 0.52 (1.7) | 1.2 (1) | 6.4 (0.92) |
| PennyLane density_matrix | Lightning density_matrix | 0.021 (1.7) | 0.033 (1.7) | 0.43 (0.35) | 0.37 (0.9) |
| Qiskit Estimator, each term | Aer, each term | 0.018 (1) | 0.03 (1.5) | 0.15 (0.099) | 0.77 (0.41) |
| CircuitBuilder | Qiskit builder | 0.0015 (1.1) |  | 0.0054 (1.5) |  |
| PennyLane sample | Lightning sample | 0.02 (1.5) | 0.032 (1.4) | 0.074 (0.17) | 0.078 (0.39) |
| PennyLane each Z | Lightning each Z | 0.015 (1.5) | 0.02 (1.1) | 0.056 (0.091) | 0.27 (0.54) |
| evaluate, a Molecule | gradient | 0.013 (1.5) | 0.029 (1.5) | 0.21 (1.4) | 0.41 (1.3) |
| PennyLane expval | Lightning expval | 0.013 (1) | 0.014 (1.4) | 0.04 (0.038) | 0.083 (0.077) |
| Qiskit Sampler | Aer sampler | 0.013 (1.1) | 0.016 (1.3) | 0.051 (0.021) | 0.12 (0.051) |
| PennyLane counts | Lightning counts | 0.021 (0.98) | 0.036 (1.3) | 0.17 (0.14) | 0.14 (0.11) |
| ccsd_t_energy | PySCF CCSD(T) | 0.12 (0.76) |  | 0.18 (1.3) |  |
| Qiskit Estimator, 8 sets | Aer, 8 sets | 0.013 (0.53) | 0.029 (1.2) | 0.27 (0.022) | 0.14 (0.0097) |
| PennyLane gradient | Lightning gradient | 0.019 (1.1) | 0.021 (0.94) | 0.056 (0.015) | 0.14 (0.032) |
| ffsim from_fermionic | ffsim mapping | 0.011 (1.1) |  | 0.58 (0.23) |  |
| PennyLane batch of 8 | Lightning batch of 8 | 0.078 (1.1) | 0.08 (0.91) | 0.24 (0.041) | 0.37 (0.041) |
| qshard metrics | PySCF script | 1.4 (1) |  | 0.83 (0.39) |  |
| PennyLane var | Lightning var | 0.013 (1) | 0.023 (1) | 0.051 (0.13) | 0.15 (0.35) |
| qshard status | PySCF script | 1.3 (0.96) |  | 1 (0.48) |  |
| PennyLane jitted gradient | Lightning jitted gradient | 0.021 (0.7) | 0.032 (0.95) | 0.059 (0.012) | 0.091 (0.021) |
| plan | first gradient | 0.016 (0.44) | 0.18 (0.89) | 0.21 (0.67) | 0.76 (0.61) |
| hubbard | OpenFermion lattice | 0.0012 (0.88) |  | 0.0055 (0.58) |  |
| plan, machines | first gradient | 0.016 (0.43) |  | 0.27 (0.87) |  |
| qshard stop | PySCF script | 1.2 (0.85) |  | 1.2 (0.55) |  |
| qshard history | PySCF script | 1.2 (0.85) |  | 0.78 (0.37) |  |
| Qiskit Estimator | Aer estimator | 0.011 (0.6) | 0.013 (0.83) | 0.024 (0.041) | 0.027 (0.013) |
| PennyLane expval, shots | Lightning expval, shots | 0.027 (0.78) | 0.03 (0.67) | 0.17 (0.17) | 0.26 (0.11) |
| qshard export | PySCF script | 1 (0.74) |  | 1.5 (0.74) |  |
| read_hamiltonian | OpenFermion reader | 0.0031 (0.73) |  | 0.2 (0.23) |  |
| Qiskit EstimatorGradient | Lightning gradient | 0.01 (0.59) | 0.016 (0.71) | 0.044 (0.013) | 0.17 (0.039) |
| evaluate, gradient | Lightning gradient | 0.0082 (0.48) | 0.014 (0.6) | 0.031 (0.0081) | 0.06 (0.012) |
| ffsim to_ansatz | ffsim circuit | 0.00091 (0.14) |  | 0.012 (0.59) |  |
| load_molecule, ffsim | PySCF reader | 0.00015 (0.54) |  | 0.0011 (0.13) |  |
| PauliSum.from_terms | Qiskit operator | 0.0026 (0.43) |  | 0.27 (0.34) |  |
| write_operator | OpenFermion reader | 0.0017 (0.41) |  | 0.28 (0.31) |  |
| trained_circuit | gradient | 0.0033 (0.38) |  | 0.0085 (0.059) |  |
| build_pool | first gradient | 0.0018 (0.048) |  | 0.096 (0.3) |  |
| OpenFermion from_openfermion | ffsim mapping | 0.0031 (0.3) |  | 0.29 (0.11) |  |
| exact_energy | PySCF CASCI | 0.0017 (0.3) |  | 0.027 (0.12) |  |
| Qiskit to_circuit | Qiskit writer | 0.00071 (0.15) |  | 0.0021 (0.29) |  |
| build_ansatz, uccsd | first gradient | 0.002 (0.053) |  | 0.076 (0.24) |  |
| history | gradient | 0.0017 (0.19) |  | 0.0066 (0.046) |  |
| jordan_wigner | ffsim mapping | 0.0015 (0.14) |  | 0.072 (0.031) |  |
| write_qasm | Qiskit writer | 0.00061 (0.13) |  | 0.0014 (0.13) |  |
| build_ansatz, kupccgsd | first gradient | 0.001 (0.027) |  | 0.024 (0.074) |  |
| spin_squared_operator | OpenFermion spin | 0.0005 (0.067) |  | 0.001 (0.0074) |  |
| build_ansatz, lucj | first gradient | 0.002 (0.053) |  | 0.019 (0.061) |  |
| build_ansatz, givens | first gradient | 0.00074 (0.02) |  | 0.0026 (0.0083) |  |
| Qiskit to_pauli_sum | Qiskit operator | 0.00011 (0.019) |  | 0.0035 (0.0069) |  |
| parse_qasm | Qiskit reader | 0.0054 (0.0054) |  | 0.011 (0.0044) |  |

## Missed targets

These are from the tables above.

| Case | By how much | Profile |
| --- | --- | --- |
| A gradient through PennyLane, of a molecule in 20 qubits | 6.3 times the native call for 1.2, or 1.5 with `FixedHamiltonian` | PennyLane builds the tape and goes through the terms at every call, before it calls any device |
| `ladder-24` and `scramble-24` on B | 88 for 100, and 37 for 40 | The adjoint sweep is over half of the step. qshard loses more without AVX-512 than Qulacs does |

## Method

    pip install -e '.[benchmarks]'
    python -m benchmarks 'step|trial' --json results.json
    python -m benchmarks.plot benchmarks/measured/*.json journal/earlier-figures/performance.svg

The pattern picks cases, `--list` names them, and all of them take about half an hour. `--source`
times another checkout's `src`.

A *peer* is another simulator that qshard is compared with.

- qshard runs through its command line. A step is the median after two steps of warm-up, with Adam, a
  ledger on disk and no stored state. A forward run is the median of three commands, without set-up.
- A peer runs in its own process on the same cores, and is repeated for 3 s, so long ones run once. At
  16 and 20 qubits the better of two thread counts is taken.
- PySCF applies molecular Hamiltonians for the peers, which is far faster than their own Pauli sums.
  Lightning's wheel runs gates on one thread, and is not timed at 24 qubits.
- Every energy and gradient, or 16 amplitudes, must agree with a peer's to 1e-10; the largest
  difference was 2e-12. No peer trains at 28 qubits, where 1 and 16 ranks must agree instead.
- Peers: Qulacs 0.6.14, PySCF 2.15.1, Lightning and Lightning-Kokkos 0.45.0, Aer 0.18.4, qsim 0.22.1.

| Family | Circuit |
| --- | --- |
| `ladder` | Real: RY layers, with CX and CZ between neighbours; 1,200 angles and 4,000 gates |
| `scramble` | Complex: RX, RY and RZ, with CX and CZ between distant qubits; the same size |
| `excite` | 1,200 qubit excitations on the Hartree-Fock state, written in CX and RY |
| `uccsd` | Fermionic excitations, ordered so that long runs stay on few qubits |
| `lucj` | Three complex orbital rotations, with local controlled phases between them |
| `qft`, `random`, `volume` | A Fourier transform; 20 cycles on a grid; 10 layers of generic two-qubit blocks |

The first three have the Hamiltonian of an irregular hydrogen cluster: 29,737 terms at 24 qubits. `uccsd` and `lucj` have a half-filled hydrogen cluster,
unless the name ends in `water`, which has five electrons of each spin. The number in a name counts the qubits.
