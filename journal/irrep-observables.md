# Observables, the variance and density matrices on one irrep

**Problem.** Pauli passes, the variance and density matrices all number columns, and the prototype of irrep storage had none of them. `auto` picks
irreps without being asked, so none of them may be slower there. They had to stay one set of kernels, whose plain sector keeps its bits and speed.

Times are from [measure.py](irrep-observables/measure.py), on random states of the sectors of Cr2 (D2h, order 8) and an arene (order 4).
Tables use 8 Zen 5 vCPUs of a busy machine, and give the best of two or three runs. Times in core-seconds were taken beside other work, and vary by a third.

## Results

Seconds, with the gain over the plain sector.

| Work | Plain, 28 qubits | Cr2 | Arene | Plain, 32 qubits | Cr2 | Arene |
| --- | --- | --- | --- | --- | --- | --- |
| S² | 0.074 | 0.011 (6.7) | 0.025 (3.0) | 1.25 | 0.25 (5.0) | 0.39 (3.2) |
| The molecule's H by Pauli passes | 0.74 and 1.9 | 0.067 (11) | 0.34 (5.6) | | | |
| Density matrices | 0.29 | 0.065 (4.5) | 0.088 (3.3) | 8.3 | 0.90 (9.2) | 1.6 (5.3) |
| A fermionic pool's gradient | 0.84 | 0.17 (4.9) | 0.28 (3.0) | 27 | 2.7 (10) | 4.4 (6.2) |
| The variance's part outside: a transverse field | 0.062 | 0.019 (3.2) | 0.022 (2.8) | 0.82 | 0.11 (7.2) | 0.19 (4.3) |
| The same, for 200 flips of 4 qubits | 0.67 | 0.14 (4.7) | 0.36 (1.9) | | | |
| The same, for 100 flips of 12 qubits | 0.91 | 0.084 (11) | 0.18 (5.2) | | | |

Both molecules have the same plain sector, and at 28 qubits its time is the mean of the two. On 8 ranks of one thread, Cr2 in 28 qubits gains 4.4 for S², 4.6 for density matrices and 5.3
for the pool. Release 0.2.0 took 0.070, 0.78, 0.28 and 0.73 s for the first four rows on Cr2's plain sector, where the new code took 0.076, 0.74, 0.29 and 0.79. That is within the spread of repeats.

## Pauli passes

A ticket was a rectangle of a matrix. Now it is a rectangle of the rows of one label, since those hold the same columns. Nothing else in
the kernel knows of labels: a flip of label 0 always finds its source in a row that holds it. Weights and segments are made as before.

| Tried, on the terms of a molecule without symmetry that leave Cr2's irrep in 28 qubits | Core-seconds | Kept |
| --- | --- | --- |
| The first version | 15.5 | |
| Images only on the counts where the terms do not cancel ([below](#the-variance)) | 6.5 | Yes |
| Factors sorted by the label of their column flip first. A batch then has about 4 column flips for each source row, and not 1 | 4.7 | Yes. With label 0 everywhere it is the old order, so stored runs keep their bits |
| Zeroing the unused lanes in the permutation, in place of a masked store of the sums | Within the noise; the stall after the store left the profile | Yes |
| Tickets of 6 times or a quarter the area, or of 128 or 64 columns | 4.6 to 7.5 | No |
| Eight rows through each factor together, so that its weights stay in the first-level cache | 4.70 against 4.67 | No |
| Windows chosen by sorting a vector's sources | Counted: 1.06 segments a vector against 1.17 | No |

I guessed that setting up the smaller tickets would dominate, and then that the weights' cache misses would. Both were wrong. Six tenths of the time is the
segment loop itself: 14 instructions for 8 lanes, of which under 4 have a source.

## Density matrices

The kernel multiplies a core's members with each other, eight at a time. With labels, two members have amplitudes with the same strings of the other spin only if their labels agree.
At half filling a core has about 8 members, so there is one of each label.

| Option | Estimated gain for order 8 | Verdict |
| --- | --- | --- |
| One core at a time, with a panel for each label | 2.5, with one live lane and one sum in flight | Too little |
| Lane k holds the k-th string of its own member's label | 8 within one spin. Between spins each lane needs its own list of excitations | Half a solution |
| Lanes are pairs of strings, with a panel for each | 10, bound by its gathers | A second kernel |
| **Several cores share the panels**, and only products within a core are kept | The number of cores that fit | Chosen |

The chosen one leaves the inner loop as it was, and the plain sector is the case of one panel. Each product is rounded to a fixed grid, so grouping changes no bit.
Taking cores in order until a panel overflowed took 0.085 s for Cr2 in 28 qubits. Now up to 15 cores that do not fit are passed over, and it takes 0.065. The plain sector
went from 0.38 to 0.29 between those runs too, with a simpler loop over lines and a quieter machine, so this gain is not established.
Panels of 16 to 64 members were within the noise of 8 at 28 qubits and slower at 32, where they leave the second-level cache.

## The variance

Terms that change the label go the way of terms that leave the counts. Different labels reach different irreps, so each is a problem of its own.
The variance was known to be slow in small sectors. There were four causes, and labels would have met the first three in every molecule.

| Cause | Fix | Gain by itself |
| --- | --- | --- |
| A term was left out only below 2⁻⁵⁰ of the weight. Coefficients rounded to 12 digits left 128 flips of Cr2 that seemed to leave | Where nothing larger leaves, a term adds only its square. Terms are left out while that bound is under 1e-14 | 0.68 s to 0.17, where exact coefficients take 0.13 |
| An image was made on every pair of counts that a flip's width allows, though a molecule's terms cancel on all but one | A bound for each pair of counts, from the matrix elements | 15.5 core-seconds to 6.5 |
| The image was cut by the highest row bits, like borrowed rows. With few electrons most pieces had a few rows of each matrix, and paid for tables of 512 columns | Pieces are cut by size, and go in `lam` | 2,000 flips of 4 qubits: 16 s to 3.0 |
| One method served all terms, so a few wide ones ruined the images and many narrow ones the products. All products were formed before most were thrown away | The terms are split by width. Pairs of flips are tested before their terms are multiplied | 20 flips of 16 qubits more: 8 s more before, and 0.4 now |

The times in seconds are whole calls of `analyze` for 3 + 3 electrons in 17 orbitals, on 2 threads. With 10,000 terms that flip 12 qubits it takes 20 s, and release 0.2.0 was stopped after two minutes.

Two other designs were considered on paper. Pushing each product into a hash table costs flips × the sector whatever the width, but an estimated 5 to 10 ns a product, and needs
an exchange of its own. Taking the tolerance from the length of H psi would be tighter, but H psi would then occupy `lam`, which the images want.

**The choice of method** first used the old constants, and took images for a transverse field on the arene's irrep: 0.082 s, where the plain sector took 0.063. Timing both
methods on seven cases gave the rates in `squares.py`, and it now picks the quicker one in all seven. With labels that is mostly products, because
only terms of one label meet, while the images of all irreps together are as large as the plain sector's.

**Bit-identical.** Squares were added in whatever order they lay, so the last bits depended on the rank count. Adding each to the exact sum by itself is a scalar loop
over every state of an image. A fixed grid under a bound from the operator's weight would round small squares to zero, and bias a large state by up to 1e-8. So each square is cut into six parts of 36 bits, in vectors, which
covers the whole range of an exact sum at about 0.7 ns an amplitude.

## What is still slower

A dense Hamiltonian that lacks the circuit's symmetry has most of its terms outside the irrep. The plain sector applies them by molecular passes, and an irrep
by Pauli passes, once for each variance. Seconds for `analyze(variance=True)` with 1,200 angles:

| Circuit | Its own molecule: plain | Irrep | Random integrals: plain | Irrep |
| --- | --- | --- | --- | --- |
| Cr2, 28 qubits | 1.2 | 0.63 | 1.25 | 1.7 |
| Arene, 28 qubits | 1.1 | 0.75 | 1.1 | 2.2 |
| Cr2, 32 qubits | 15.6 | 3.0 | 14 | 22 |

Training gains throughout, and the irrep still needs a quarter or an eighth of the memory. The cure is molecular passes whose target is another irrep. That needs a tour for each label
in the plan, and was not built. Adding the source rows of one column flip before they are permuted would gain an estimated 2 to 4, but as a second kernel for this case alone.
