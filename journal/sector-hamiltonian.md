# H psi on a sector

**Problem.** Once only the sector is stored, H psi is half of a molecule's step or more. The aims were
8 times the speed of PySCF's `contract_2e`, half of the processor's peak from 32 qubits, the same bits on any
number of ranks, and complex integrals at no more than 4 times the cost of real ones.

Unless it says otherwise, a figure here is the processor time of one thread, in nanoseconds for each amplitude.
The Zen 5 machine ran four jobs for every core meanwhile. Eight threads then took up to three times as long
for each amplitude as one did, because they wait for whichever has lost its core. So we compared kernels on one
thread, beside a loop of multiply-adds that gave 50 to 53 G FMA/s.

## Blocks and panels

The first design came from a prototype. Opposite spins use the [full vector's kernel](hamiltonian-kernel.md) on
pairs of orbital blocks, with the other orbitals as lanes. Each spin's own terms are one small dense product
for each string with two electrons fewer. Three things changed while it was built:

- Threads first shared every panel. That moved its rows between caches and doubled the time, so now only panels over 16 MiB are shared.
- Blocks that overflow the third-level cache were slower than the cost model said, and it now charges for them.
- Number operators cost a block as much as one excitation, so as few blocks as possible get them.

| Half filled | One spin | Opposite spins | Shuffles and remaps | Share of peak |
| --- | --- | --- | --- | --- |
| 28 qubits | 46 | 94 | 2 | 46% |
| 32 qubits | 81 | 151 | 2 | 48% |
| 32 qubits, 4 global row bits | 82 | 156 | 11 | 46% |
| 32 qubits, 3 + 3 global bits | 80 | 158 | 16 | 44% |

The share counts one multiply-add for each element of H. The last two rows ran on one rank, so they leave out the network.

At 28 qubits a pass costs about 2.3 ns beside its multiply-adds, and there are 18. Fewer and larger blocks do not
help: sides of 10 and 10 (9 passes) took 101 against 92 for 7 and 10, and 8 and 10 took 90. The larger side must be the
columns: 10 and 7 took 117. Gathering is only a ninth of the time. A profile put a fifth of it on the prefetches of source rows, but
without them it took 97 against 96, and 153 against 146 at 32 qubits: they only show where the loads wait. So we left this kernel alone.

On one shard of 128 at 38 qubits, five choices of sides from 7 and 10 to 9 and 12 all took 332 to 373, and each spin's own terms take 69.

## Dilute sectors: pair passes

Water at 38 qubits took 28 passes of blocks, and 5.2 to 5.8 s on 8 threads, where its multiply-adds need 0.5 s. We
guessed at the copies, but a profile gave the gather only a sixth. With 5 electrons in 19 orbitals and four
symmetry classes, a row of a block has about four sources and seven targets in a class, and the loops are too short.

The pair pass takes one electron from each spin, and multiplies by a dense matrix of about 260 pairs, or four
blocks of 70. It does 1.6 times the multiply-adds, since 32 column cores share the pairs that any of them
has room for, but at 79% of peak, and it reads the state 5 times and not 28. It took 2.4 s in the same sitting.

[choices.py](sector-hamiltonian/choices.py) times both on random integrals:

| Orbitals, electrons, representations | Blocks | Pairs |
| --- | --- | --- |
| 19, 2 + 2, 1 | 227 | 73 |
| 19, 3 + 3, 1 | 181 | 90 |
| 16, 4 + 4, 1 | 148 | 119 |
| 14, 5 + 5, 4 | 70 | 75 |
| 16, 5 + 5, 1 | 117 | 148 |
| 14, 7 + 7, 4 | 61 | 109 |
| 12, 6 + 6, 1 | 54 | 142 |
| 12, 9 + 9, 1 | 61 | 528 |

Neither wins everywhere, so both stay and a cost model chooses. At half filling 32 neighbouring cores differ in
seven orbitals, and most of the shared matrix meets zeros. Our first constants chose pairs too often, because
the model of blocks had been fitted with all cores busy, and predicts 1.45 times the figures above.

A pair pass wants whole rows, so a tile for it would have been the whole state, and a run could never have moved to more ranks.
It streams instead, as panels do. That sends 2k vectors, 10 for water, and gives every rank the same work, which blocks do
not on a dilute sector. On 400 amplitudes and 4 ranks it took 2.5 ms against 3.6 ms for blocks with their six remaps.

Row cores go in a scrambled order. In ascending order, neighbours share a row and would wait for each other, and one round
would take its rows from few ranks. We did not time the ascending order.

### The state's own symmetry

A circuit that keeps the point group leaves three quarters of water's amplitudes exactly zero. For one core, only one class
of pairs is then not zero. So cores are sorted into batches by representation, and a class is skipped if all its sources are zero.
The product fell from 55 to 17 ns, and the pass from 78 to about 40. The two transpositions around the product are now the larger part.

Sorted batches span more orbitals, which a state without the symmetry would pay for in vain. The plan therefore sorts only by parities
that the circuit's flips keep too. Nothing depends on that being right: the kernel tests the amplitudes.

The one-spin passes gain nothing from this, since their lanes are neighbouring strings of every representation. They take 31 ns.

### Noise in place of zeros

PySCF's default FCIDUMP has rounding noise where symmetry gives zeros, which hid the blocks. We hoped to remove it within the 1e-12
that a plan may drop. But the distinct integrals alone sum to 2.7e-12 for water in 26 qubits, and to 1.1e-11 in 38. Zeroing them in the
reader would break that promise too, and change the identity of stored runs.

No budget is needed if the circuit keeps the symmetry. A forbidden term then leads to states that nothing else reaches, and adds exactly zero
to the energy and the gradient. With such terms left out, H psi for that file at 26 qubits fell from 0.21 to 0.07 s, as for a clean one. A circuit
that breaks the symmetry still pays for the noise.

## Complex integrals

On a sector a line is summed for the imaginary weights, multiplied by i, and summed on for the real ones. The full vector now does
the same. Separate passes for the imaginary part would have been simpler, but cost twice a complex state with real integrals, which
could reach the limit of 4 times a real one. [The earlier figures](earlier-figures/performance.md#applying-a-hamiltonian) have the ratios.

## Spin-orbit coupling

With only the total count kept, a pair may hold two, one or no row electrons. The pair pass takes all three kinds at once, so one pass is
the whole operator. It does about twice the least multiply-adds at half filling. Blocks with excitations that change a side's count
would waste less, but we counted some 60 passes for them, and did not build that.

On the full vector, the kernel for excitations within one spin already keeps only a total count. It needed only tiles. A covering design of all
sets of four among 38 modes has 73,815 sets to search, so neighbouring modes count as one point. That plans 38 qubits on 512 ranks in 4 s, with 171 passes.

## Very small sectors

A call of a kernel costs 15 to 20 µs, and molecular passes make three. At 8 qubits they took 50 µs against 21 µs for one Pauli pass, at 10 qubits
the two were level, and at 12 they took 65 against 116. The choice now counts calls, and the setup of each Pauli term.

## What went

The full vector's electron passes had a variant that gathered only a sector's amplitudes ([packed-lanes.md](packed-lanes.md)). Sector storage
replaced it. A conserving circuit that is forced onto the full vector now skips only whole blocks of zeros.
