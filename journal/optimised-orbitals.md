# Orbitals that relax inside a step

**Problem.** CASSCF through `FciSolver` did two iterations of N2 (10,12) in 900 s, outside the crash safety.

**Design.** Between the forward sweep and H psi, ranks measure the density matrices, rank 0 makes Newton moves, and all refill H. The optimizer then sees the relaxed energy, and is unchanged. A rejected trial's orbitals are dropped with its angles.

| Where the integrals go | Verdict |
| --- | --- |
| The plan | ADAPT-VQE would store them again in each round |
| Objects of their own | No size limit, but every copy, import and repair would have to know them. Not built |
| The problem, packed by irrep | Chosen. One frame limits them to 200 MiB |

The manifest also holds the active integrals, so a client gets the present Hamiltonian without a transformation.

## The cost of a step

The goal was 1.6 times a step without orbitals. These are core-seconds for UCCSD at (10,16) on one rank, from single runs on a crowded Xeon. Only rough ratios count.

| | N2, D2h | Water, C2v | Ammonia, C1 |
| --- | --- | --- | --- |
| Without orbitals | 0.8 to 1.0 | 1.7 to 2.0 | 9.8 to 10.6 |
| First version | 1.6 | 3.0 | 20.7 |
| Its density matrices | 0.60 | 1.2 | 6.5 |
| Those, in register tiles | 0.40 | 0.84 | 5.4 |
| Those, estimated as well | 0.12 to 0.3 | not timed | not timed |
| H psi, by blocks and then by refitted rotated bases | | | 7.3, then 3.1 |

- **The kernel** keeps the old bits, since its sums are exact. Without labels its products run at the rate of BLAS there, 0.3 ns a vector, so only fewer products would help. With labels it is bound by copying. We had expected a factor of 3, and got 1.4 and 2.2. Masked stores and one gather for each line gained less than transposing eight lines at once.
- **Estimates** leave out light cores. They only steer, so energies and the angles' gradient stay exact. Leaving out a share of 1e-4 cost 2e-8 hartree, far less than we had feared.
- **Still slow.** About 0.12 s of a step is serial, so methylene (6,16) takes 0.13 s for 0.023. On four ranks the density matrices cost three times as much for each amplitude. They do not use rotated bases.

Whole steps, by `python -m benchmarks.optimized_orbitals speed`, took this long on four cores of a shared Xeon. Each figure is a run's median step, in cc-pVDZ.

| Case | Seconds without orbitals | Ratio with them, in each run |
| --- | --- | --- |
| N2 (10,16), UCCSD | 0.25 to 0.28 | 1.54, 1.52, 1.49; on four ranks 1.58 |
| Water (10,16) | 0.53 to 0.55 | 1.35, 1.09, 1.25; on four ranks 1.41 |
| Ammonia (10,16), C1 | 3.2 | 1.12 |
| Ethylene (16,16) | 2.0 | 1.15 |
| Methylene (6,16) | 0.027 | **4.0**, from about 0.08 s that do not grow with the state |

## What went wrong

- ADAPT-VQE left orbitals exactly empty or full, where they feel no force. LiH (2,5) in aug-cc-pVDZ ended 8 mHa above a minimum, and HI 0.5 mHa. Giving each orbital a generator in the first round cured both, but delayed N2's 1.6 mHa from step 17 to 28. So that waits until the pool has nothing else.
- UCCSD crept along a valley, with 4 microhartree in 57 steps. Such runs now have looser tolerances.
- The pool's screening skipped the moves of the density phase. A test on two ranks caught that.
