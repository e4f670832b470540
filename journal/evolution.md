# Evolution in time

**Chebyshev's expansion, not Lanczos.** It needs no inner product between applications, so its length is known beforehand and its bits depend on no convergence test.
It keeps a fixed number of vectors. The price is a bound on the spectrum, whose width sets the cost.

**The bounds are proven, not estimated.** A few steps of Lanczos would give a narrower interval, but one that may miss the top, where the expansion then diverges slowly.
Sums of the parts' ranges cost nothing on the ranks and belong to the plan, so `plan` can forecast the cost. The state's length is still checked after every segment.

**A leg runs from one given time to the next.** Its segments follow from the times alone, and in imaginary time from the state's energy. So no save or failure changes a bit.
A save inside a leg was left out: users who need one can give more times.

**Four vectors.** The recurrence needs two and the sum a third. The fourth keeps the start for the overlaps, which could else be had only by making it again at every time.

**It shares the planner of losses.** A storage that holds H psi, a stored state and a second circuit was needed there already.

## Errors that imaginary time grows

An error grows at most as the storage's lowest state does, by exp(-E0 t), and the state by exp(`log_norm`). Their ratio g never falls. It ends at one over the start's overlap with the lowest state, or grows without end.
So a row's error is at most g - 1 times what was put in: 1e-15 for rounding, what the compiler removed from the start, and what it removed from H plus 1e-16 of H's weight, divided by the rate of growth. Observables multiply it by their sizes.
The row of [the bug](bugs/imaginary-time-grows-rounding.md) at the time 3 shows that rounding had put in 2.5e-17.
The first version lacked the share of H's weight. An independent attempt then got 1.3e-9 in a committed row, from a Heisenberg chain with a gap of 0.017: every segment rounds alike, for a time of one over the gap. That came to 2.3e-17 of the weight. Counting all of it then refused water from Hartree-Fock beside a large observable, so only the part that has grown counts.

| Option | Outcome |
| --- | --- |
| E0 from the proven interval | It is -8.5 for a Hubbard chain whose E0, without the constant, is -5.95. That would end a sound cooling near the time 4. It is still tried first, since it is free |
| A twin with a planted error | Not built. It doubles the time, and adds a vector to memory and to each save. A random error also meets the lowest state by only one over the root of the size, whereas real rounding lies where the amplitudes are |
| **E0 by Lanczos's method from a random vector** | Chosen. It needs only psi and lam. E0 must be right to 1/t, which takes about 10 sqrt(t × width) steps without any gap. One estimate serves until four times its time, and is stored with the state |

The field of the bug stops at the time 0.8. A Heisenberg chain of 8 in its highest spin stops near 2, with its last row right to 3e-15. H4 and water from Hartree-Fock go on to the time 30, and a Néel state to 400.
The price is needless stops: the bound takes all rounding to point at the lowest state. So a start whose overlap with it is below about 1e-5 stops too, or below 1e-3 beside an observable of size 100, and sooner at very long times. A domain wall on 10 sites stops at the time 1.
Each segment now ends by zeroing the stored states that H cannot reach, so that the estimate may leave them out.

A leg to the time 2,000 had not ended after ten minutes. Each trip searched the request's list of checksums from its front, so a long leg took quadratic time. It now deletes by position.

## Circuits that start from a stored state

**Both sweeps begin and end in the resting layout**, where the start is held as a loss's last target. A step copies it to psi, and after the adjoint subtracts it, so the distance from the start is checked as strictly as for a basis state.
Loading it for each step would save that vector, but the check needs it beside psi and lam. Random projections in its place would miss a single amplitude by chance. A simulation needs no such check, and loads it into its one vector.

**The sweeps are those of a pool**, which assume nothing of the state: no skipped zeros, no product start, no swap of the spins. At 24 qubits on 1, 3 and 4 ranks of a busy machine, a gradient took 0.21, 0.40 and 0.34 s for UCCSD, where the same gates from their determinant took 0.13, 0.26 and 0.20. For LUCJ it was 0.51, 0.91 and 0.43 s against 0.18, 0.21 and 0.17.

**Readers load the saved result.** Recomputing it would have taught `analyze`, `overlap`, `transition` and the others of a start each. As a stored vector it takes their existing path, and whatever needs a circuit refuses it in one place.

## On 32 cores

`python -m benchmarks.evolution 12 --molecule` ran on 32 quiet vCPUs. Two rounds took 3.4 and 1.8 s, against 12.8 and 12.2 for ffsim with `expm_multiply`, and differed by 4e-15.
So the first call is 3.8 times as fast and the second 6.7, where we wanted 5. A round of the Hubbard chain, with both programs, was cut off after 40 s.
