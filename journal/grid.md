# Rounding to a grid

**Problem.** On links that clouds sustain, most of a large step is spent sending doubles. Their low bits are worth nothing: the promise is 1e-10 of a vector of length 1, and an amplitude of 2⁻¹⁹ is stored to 2⁻⁷².
Lossless coding had already taken what it could, 5 bits of 64 ([narrowing.md](narrowing.md)). A lossy exchange would make results depend on the placement.

So the plan rounds, alike on any ranks, and [the packer](packing.md) only leaves out the zeros that this makes. [The method and its proof](../docs/internals/rounding.md) are in the manual.

## Bytes

These are the bytes that TCP carries in a step on 8 ranks, without a grid over with one (`python -m journal.grid.measure 8 FOLDER`). Neither side keeps states. Trained circuits had 20 steps of L-BFGS, or LUCJ 40.

| Workload | Whole step | Forward | H psi | Adjoint | Forecast for a dense state | Largest change of a result | Bound |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `uccsd-28`, trained | 1.55 | 1.42 | 1.45 | 1.73 | 1.31 | 1.3e-14 | 1.8e-11 |
| `uccsd-mp2-28`, trained (1) | 1.59 | 1.45 | 1.26 | 1.71 | 1.25 | 3.7e-15 | 2.3e-11 |
| `lucj-28`, trained | 1.45 | 1.28 | 1.42 | 1.57 | 1.25 | 3.7e-14 | 2.0e-11 |
| `lucj-28`, random | 1.35 | 1.28 | 1.26 | 1.50 | 1.25 | 2.7e-15 | 2.2e-11 |
| `ladder-24` | 1.314 | 1.22 | 1.28 | 1.39 | 1.316 | 1.1e-15 | 1.8e-11 |
| `su2-linear-24` | 1.337 | 1.23 | 1.30 | 1.43 | 1.337 | 1.8e-15 | 1.8e-11 |
| `scramble-24` | 1.278 | 1.16 | 1.24 | 1.35 | 1.280 | 1.0e-15 | 1.8e-11 |

(1) Before borrowed panels' results were rounded.

The forward psi gains least, since H multiplies its errors: it needs about 7 bits more than the adjoint's vectors.

## Steps

Committed steps on 8 network namespaces that share 4 cores (`python -m benchmarks.limited_links FOLDER --machines 8 --steps 1 --rounding none grid`). The two took turns. Times are in seconds: the median, and in brackets the worst of three runs.
The *floor* is what the busiest link needs for its bytes, as its interface counts them. Molecules are trained, and the other circuits have random angles.

| Workload | Mbit/s | Runs | No grid | Grid | Gain | Floors | Their ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `uccsd-28` (2) | 100 | 1 | 9.4 | 6.9 | 1.36 | 8.1, 5.6 | 1.45 |
| `ladder-22` (2) | 100 | 1 | 7.5 | 5.8 | 1.28 | 6.7, 5.1 | 1.32 |
| `uccsd-28` | 120 | 3 | 8.3 (10.2) | 7.0 (7.7) | 1.20 | 6.1, 3.6 | 1.69 |
| `uccsd-24` | 15 | 3 | 11.8 (12.5) | 6.1 (6.3) | 1.95 | 6.2, 4.2 | 1.48 |
| `lucj-24` | 15 | 3 | 17.7 (23.1) | 10.7 (12.8) | 1.65 | 9.1, 6.0 | 1.51 |
| `uccsd-mp2-24` | 40 | 3 | 22.2 (23.2) | 12.7 (14.2) | 1.75 | 15.0, 10.4 | 1.45 |
| `ladder-20` | 40 | 3 | 14.0 (18.0) | 7.1 (7.7) | 1.96 | 5.1, 4.1 | 1.26 |
| `su2-linear-20` | 40 | 3 | 9.9 (13.1) | 10.8 (11.0) | 0.92 | 4.9, 3.6 | 1.36 |
| `lucj-28` (3) | 100 | 1 | 20.1 | 14.4 | 1.39 | 15.5, 10.0 | 1.54 |
| `su2-linear-22` (3) | 100 | 1 | 9.2 | 8.8 | 1.04 | 6.0, 4.4 | 1.37 |
| `scramble-20` (3) | 100 | 1 | 12.3 | 13.2 | 0.93 | 9.0, 6.6 | 1.37 |

(2) Before [kept states](kept-states.md) sent residues, which all other runs of 16 MiB or more do on both sides. (3) At a load of up to 300 on the machine's 32 cores.

**Only the first two rows are clean,** with steps within a quarter of their floors. All others ran at a load above 80, with a quarter of the processor time stolen, and most beside other benchmarks on the same cores.
Their steps took up to 3 times their floors, so a gain above the floors' ratio is noise, and one below 1 may be. The floors themselves are counted, and fall by 1.26 to 1.69.
The target, 1.2 in the geometric mean, is met by these numbers but needs a quiet machine to be shown. Molecules with random angles were counted, and not timed.

## Decisions

**Where the rounding lives.** A new kind of pass would have renumbered the passes that stops, late terms and mirrored sweeps refer to. A rounding in the exchange would have followed the placement.
So a phase lists the passes that *end* with one, and the list is made last, from the finished plan. Slices, excursions, handovers and saved stages then needed no change.
The one exception was a direct pass in the background, whose last round ends after its call returns.

**Direct passes round only their copies.** Rounding both halves in place adds a full error for each of 156 passes. But a rotation multiplies its partner by a sine, and keeps its own value exact.
So the errors add up to the sum of the sines, and nothing is written back. The trained `uccsd-mp2`, whose angles are small, then gains as much in its sweeps as `uccsd` does.

**H's tour is free.** psi is on the grid when the tour begins, so rounding it again moves it no further than the turns did. Counting those roundings would have cost half a bit or more of the forward psi.

**lam is centred on this step's energy.** The last step's would do as well, but it would be one more number to store and to hand over, and `evaluate` has none. Measuring and subtracting take two trips, under 1% of a step.
The same exact sum gives ℓ, so the adjoint's steps follow the state, and need no guess.

**The checks' tolerances shrink.** Booking every change exactly fails for a direct pass, whose error is added inside the rotation. Wider tolerances would have let damage of 1e-10 hide.
So the steps are capped until the grid moves a check by under 2.5e-11, and the tolerance is 7.5e-11. Only checksums, lam's sum and its square are booked.

**The machines play no part in the choice.** "Round on several machines only" was the first plan. Two runs with the same inputs and `--ranks` would then have differed in their last bits, against promise 8.
One rank, which is the default on one machine and the quickest there, never rounds. Several ranks on one machine pay the processor time below for nothing, unless they are given `--rounding none`.

**A variance is measured without the grid.** Its error would be 2σ times lam's, which passes 1e-10 from σ = 5 on. PennyLane's device does not round by itself either: its chain rule adds up one derivative for each gate, and so their bounds.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| A combined angle's weights can simply be added up | LUCJ's commuted Z rotations enter the axes of all earlier gates. S was 594 at 28 qubits and 834 at 38, and the forward psi gained nothing. But those terms telescope, and H's share of the error only meets the true derivative. That gave the two slopes S and T |
| Zeros may as well be positive | `uccsd-28` then sent 107 MB of panels for 85. A stop leaves its zeros with just the signs that gathering a panel takes away, and a negative zero travels. Now a zero keeps its sign. With the panels' results rounded too, H psi went from 1.30 to 1.45, and the step from 1.48 to 1.55 |
| Any symmetry shows the noise in a forbidden derivative | One that permutes amplitudes does not, since equal values round alike. The test needed a continuous one |
| Panels' results can be rounded as soon as they are computed | Their checksum was taken only afterwards, so the time in which damage to them goes unseen grew by a trip. A test that strikes before each rounding found it |
| The first tests of damage found a gap | They had scaled the damage by what was left of lam after a drop pass, and not by its length |

## Processor time

A rounding is one trip that reads and writes. In memory it took 1.4 ns a double on a loaded machine, and 0.8 with a prefetch, where NumPy's `v *= 1` took 0.8 to 1.1. In the cache it takes 0.5, or 0.85 with the checksum.
Before the prefetch, and before direct passes rounded while they pack, all of it was 4 to 7% of a step's processor time on 4 ranks. Over TCP the bytes that are not sent repay most of that: whole steps took 0 to 4% more.

Afterwards, the same plan on 4 ranks took turns with its grid off and on, three times each. These are ratios of processor time, on the loaded machine:

| Workload | Over TCP, with no limit | In shared memory |
| --- | --- | --- |
| `uccsd-28`, trained | 1.002 | 1.037 |
| `ladder-22` | 1.007 | 1.043 |
| `scramble-20` | 1.063 | 1.092 |

So the target of at most 3% holds over TCP, except for `scramble`, which remaps after every few passes. Several ranks on one machine are 4 to 9% slower than with `--rounding none`.

Only rounding inside each kernel's last store would remove the trip. That means a second variant of about ten kernels, and was not tried.

## What the bound is worth

With the budget raised 2²⁰ times, so that ordinary rounding cannot hide anything, twelve kinds of plan and three random families stay within it (`tests/rank/test_grid_bound.py`). In the first table, real errors are 500 to 20,000 times below it.
A circuit that treats all qubits alike comes within a factor of 100, since equal amplitudes round alike. That is why the steps follow the worst case.

On 4 ranks with and without a grid, L-BFGS took the same number of steps for UCCSD and ADAPT-VQE on LiH and water, and 159 for 161 on a Hubbard model. LUCJ's runs of 300 steps and more drifted apart.
For water, one converged at step 311, and the one with a grid was 3e-6 higher at step 400.

## An independent reading

A model that wrote none of this read the proof line by line against the code, and then tried to break it. **The proof holds**, and no true error exceeded its bound.

| Part | Verdict |
| --- | --- |
| Points 1 to 6, and the shares | They hold, and `StepRule` follows them. A direct pass's derivative reads only psi's rounded copy, so lam's needs no further term |
| Commuted Z rotations | It holds. In 19 random circuits with shared and multiplied parameters, on sectors and full vectors, S was always above twice the true derivative's length |
| Doubled terms, even storage, lent psi, the pool, merged rotations | They hold. Merged rotations are counted one by one |
| Late terms | The row left out the copy that a direct pass reads before them. It fits in the same 12wF, and the row now says how |
| Several starts | The stated bound [could pass the budget](bugs/grid-bound-of-several-starts.md) |
| The total of 6e-11 | It was claimed for all results, but follows only for amplitudes, and for energies of a small variance. The compiler's 2.1e-11 bounds the state. With no grid, an opening's RY by 1.9e-11 was removed for a sector, which changed the mean of 8 X by 1.5e-10. That budget does not follow the Hamiltonian |

Angles near 0 come nearest to the bound, at 8% of it for UCCSD: the sines then allow lam a coarse step. The packer gave back every bit of 75,000 random bodies, with signed zeros, subnormals, infinities, NaNs and steps from 2⁻¹⁰⁷⁴ to 2¹⁰⁰⁰.
The attempts found that [L-BFGS took the grid's noise for a rise](bugs/grid-noise-stops-line-search.md), and [a false alarm of damage](bugs/grid-step-too-fine.md).
