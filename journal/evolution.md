# Evolution in time

**Chebyshev's expansion, not Lanczos.** It needs no inner product between applications, so its length is known beforehand and its bits depend on no convergence test.
It keeps a fixed number of vectors. The price is a bound on the spectrum, whose width sets the cost.

**The bounds are proven, not estimated.** A few steps of Lanczos would give a narrower interval, but one that may miss the top, where the expansion then diverges slowly.
Sums of the parts' ranges cost nothing on the ranks and belong to the plan, so `plan` can forecast the cost. The state's length is still checked after every segment.

**A leg runs from one given time to the next.** Its segments follow from the times alone, and in imaginary time from the state's energy. So no save or failure changes a bit.
A save inside a leg was left out: users who need one can give more times.

**Four vectors.** The recurrence needs two and the sum a third. The fourth keeps the start for the overlaps, which could else be had only by making it again at every time.

**It shares the planner of losses.** A storage that holds H psi, a stored state and a second circuit was needed there already.
