# Evolution in time

**Chebyshev's expansion, not Lanczos.** It needs no inner product between applications, so its length is known beforehand and its bits depend on no convergence test.
It keeps a fixed number of vectors. The price is a bound on the spectrum, whose width sets the cost.

**The bounds are proven, not estimated.** A few steps of Lanczos would give a narrower interval, but one that may miss the top, where the expansion then diverges slowly.
Sums of the parts' ranges cost nothing on the ranks and belong to the plan, so `plan` can forecast the cost. The state's length is still checked after every segment.

**A leg runs from one given time to the next.** Its segments follow from the times alone, and in imaginary time from the state's energy. So no save or failure changes a bit.
A save inside a leg was left out: users who need one can give more times.

**Four vectors.** The recurrence needs two and the sum a third. The fourth keeps the start for the overlaps, which could else be had only by making it again at every time.

**It shares the planner of losses.** A storage that holds H psi, a stored state and a second circuit was needed there already.

## Circuits that start from a stored state

**Both sweeps begin and end in the resting layout**, where the start is held as a loss's last target. A step copies it to psi, and after the adjoint subtracts it, so the distance from the start is checked as strictly as for a basis state.
Loading it for each step would save that vector, but the check needs it beside psi and lam. Random projections in its place would miss a single amplitude by chance. A simulation needs no such check, and loads it into its one vector.

**The sweeps are those of a pool**, which assume nothing of the state: no skipped zeros, no product start, no swap of the spins. At 24 qubits on 1, 3 and 4 ranks of a busy machine, a gradient took 0.21, 0.40 and 0.34 s for UCCSD, where the same gates from their determinant took 0.13, 0.26 and 0.20. For LUCJ it was 0.51, 0.91 and 0.43 s against 0.18, 0.21 and 0.17.

**Readers load the saved result.** Recomputing it would have taught `analyze`, `overlap`, `transition` and the others of a start each. As a stored vector it takes their existing path, and whatever needs a circuit refuses it in one place.

## On 32 cores

`python -m benchmarks.evolution 12 --molecule` ran on 32 quiet vCPUs. Two rounds took 3.4 and 1.8 s, against 12.8 and 12.2 for ffsim with `expm_multiply`, and differed by 4e-15.
So the first call is 3.8 times as fast and the second 6.7, where we wanted 5. A round of the Hubbard chain, with both programs, was cut off after 40 s.
