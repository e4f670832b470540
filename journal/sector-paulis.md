# Pauli terms on a sector

**Problem.** Lattices, S², observables and whatever the molecular passes leave must run on a stored sector. On the full vector a flip
is an exclusive or on the index, and eight neighbours go to eight neighbours. In a sector the index is a string's rank, so a flip scatters
the columns, and a table of partners for every flip would be larger than the state.

**Choice.** A thread takes a rectangle of up to 512 rows and 512 columns. For a batch of flips it lists the source columns and makes
the weights, and then uses both for all its rows. So tables grow with the terms and not with the state. Eight targets whose sources lie
within 16 columns take two loads and one permutation.

Lanes are columns here, and which amplitudes share a vector depends on the layout. So each product of the energy is cut into two fixed-point
numbers before it is added, which keeps the energy's bits on any placement.

A flip of a global qubit can read its rows from their owners, with the same bits. Remaps are then only a matter of cost, and these
terms never limit the rank count.

**What failed.**

| First version | What went wrong | Now |
| --- | --- | --- |
| A spin model with all qubits on one side | Its matrix had one column, and its terms took 15 times as long as on the full vector | Each side has at least a quarter of the qubits |
| Fresh buffers for the rows of each round | Page faults | They lie in the threads' scratch memory |
| Streaming a few flips rather than remapping | Five streamed flips of a chain sent three vectors | A layout is added once it gains more than three flips |
| Searching every operator for integrals | Most of a small observable's planning | Skipped if Pauli passes win anyway |

**Against dense products.** On one thread a flip costs about 0.4 ns an amplitude, and each term 40 ns once. For a random molecule at 16 qubits that is 489 ns
an amplitude, against 52 for molecular passes ([choices.py](sector-hamiltonian/choices.py)). A Hubbard ladder has so few flips that Pauli passes
win at every width. [The earlier figures](earlier-figures/performance.md#applying-a-hamiltonian) have its times.

**Terms that leave the sector** add nothing to the energy or the gradient, but they do add to the variance. Their part is computed only when a variance is
asked for, by the cheaper of two methods. Applying them onto the neighbouring counts suits many narrow terms. Measuring their square suits a few wide ones,
whose image would be most of the full vector. [A later entry](irrep-observables.md#the-variance) splits the terms between the two.
