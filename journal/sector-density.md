# Density matrices on a sector

**Problem.** On the full vector each element is a sum of its own, and 28 qubits took 21 s, against 0.9 s for PySCF. PySCF's way is a matrix product. But a
product's rounding depends on how the state is cut, and the matrices must have the same bits on any number of ranks. One exact addition for each
product would cost many times the multiplication.

**Choice.** The kernel is a sum of outer products, as in full CI, and the multiply-add itself does the exact summing. Each string's amplitudes are scaled by a power of two
to a length below 1. A sum starts at 3 and stays between 2 and 4, so every product is rounded to a multiple of 2⁻⁵¹, whatever the sum holds. Only a tie
would go by the sum's last bit, and a product of two odd mantissas below 1 is never a tie. So the last bit of each factor is set.

The scales come from sums of integers, which are the same on every split. With one scale for the whole state, the many small
amplitudes of a wide state would each lose their digits to the grid.

The same kernel takes a bra and a ket that differ, and keeps the spins apart. Opposite spins are measured in one pass for each layout.

**Cost.** Four orbitals of a spin must be local together, so a sharded state needs up to 11 layouts where H psi needs nine.
[The earlier figures](earlier-figures/performance.md#circuits-that-conserve-electrons) have the time against PySCF.
