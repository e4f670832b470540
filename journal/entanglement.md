# Reduced density matrices

The matrix of k qubits is a Gram matrix: 2^k products for each amplitude, or in a sector as many as share its counts. At 12 qubits only BLAS is quick enough, and its order of additions would change the bits with the ranks.

**Digits make BLAS exact.** An amplitude is cut into three integers, in units of 2^-25, 2^-44 and 2^-63. The first digits of a unit vector have a squared length near 2^50, however long it is, and the others are at most 2^18.
So in a panel of up to 2^12 rows every sum of products stays below 2^53, also for a complex state. Panels are added as integers. That costs six matrix products for one.

- Two digits would not do. Equal amplitudes all round alike, so the error grows as the root of their number: 4e-9 at 38 qubits (worked out, not measured).
- For the same reason the products of second and third digits are added above 2^30 amplitudes.
- A complex matrix travels as the sum of its real and imaginary parts, which its symmetry separates again. That takes one real product, of twice the rows.

**The qubits are made local by a phase of the plan**, so the placement makes the moves, in any storage. Pauli observables would have needed no new code, but take a pass for each element: about 1,700 for the orbital pairs of 38 qubits.

**Mutual information takes two groups of four qubits at a time**, and traces their pairs out on the client. That is 21 passes in place of 91 at 28 qubits.

| On four cores of a busy machine | Seconds |
| --- | --- |
| Half of a Heisenberg chain of 24 spins | 6.3 |
| All its pairs | 2.3 |
| All pairs of 14 orbitals, in a complex state | 24 |
