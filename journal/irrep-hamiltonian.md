# H psi on one irrep

**Problem.** With [one irrep stored](irrep-format.md), a symmetric molecule has an eighth of the amplitudes, and each needs an eighth of the multiply-adds.
A prototype of blocks and panels took 1.8 s for Cr2 in 34 qubits, which is ten times what those multiply-adds need. The product had to beat it with the
[kernels that it has](sector-hamiltonian.md), keep every bit and the speed of the trivial group, and give the same bits on any ranks.

Times are core-nanoseconds for each stored amplitude, on a Zen 5 machine that other jobs kept busy. Repeats differ by a fifth, and at 38 qubits by more,
so each comparison below was made in one sitting. A core did 50 G multiply-adds a second. [variants.py](irrep-hamiltonian/variants.py) repeats the comparisons of blocks.

## Labels in the same kernels

A block's shape got a label beside its two counts. Its lines differ in length, and a class reads the lines of one other label. A panel holds the strings of one label.
With one label every table is what it was, so there is no second kernel. Against release 0.2.0, with its plans, both on one core at once:

| Orbitals, electrons, integrals | One spin, before and after | Between the spins | Bits |
| --- | --- | --- | --- |
| 14, 7 + 7, dense | 51, 50 | 141, 140 | The same |
| 14, 7 + 6, four irreps | 38, 36 | 68, 68 | The same |
| 17, 4 + 3, dense, a pair pass | 35, 37 | 123, 130 | The same |

(Blocks were compared bit for bit at 11 orbitals, and by the stored runs.) The pair pass shares the product loop that is described below, and lost 5% by it.

## Opposite spins: families

The first correct version matched the prototype: 158 for Cr2 in 34 qubits, in 18 passes of 9 rows by 12 columns. A pass does only 38 multiply-adds an amplitude, in loops of
two sources and three targets. Copies and loop overhead take the rest, so fewer passes matter most. But larger tiles starve the lanes, which must share counts and a label.

The way out was to stop covering all pairs of orbitals at once. An excitation meets only those of its own label, so a block of rows and one of columns need no pass if they have
no label in common. Two parities cut the orbitals into four quarters. The six pairs of quarters fall into three families of two, and only pairs of one family meet.
That gives 3 × 2 × 2 = 12 passes of half-size blocks at any size, where a covering design of that size needs 36. Each pass has two or four classes in place of eight, so its loops are longer too.

| Cr2 in 34 qubits, 8 threads | Passes | Time |
| --- | --- | --- |
| Covering designs, 10 by 12 | 15 | 170 |
| Covering designs, 9 by 12 | 18 | 158 |
| Families | 12 | 123 |
| Families, with idle columns up to 10, 11, 12 and 13 | 12 | 103, 90, 85, 88 |

Half of 17 orbitals make lines of about 25 doubles. Columns that no excitation uses cost nothing but cache, lengthen the lines, and let blocks share a tile, which saves shuffles.
Small tiles also feed the lanes: on one shard of eight, 9 by 12 took 158 and the planned families 75.

The parities are taken from the integrals and not from the sector. So the plain sector of a symmetric molecule gains too: 66 against 97 on a shard of Cr2 in 32 qubits.

On several ranks a block must avoid a stop's global orbitals, or be cut. A hill climb exchanges orbitals among the stops until few are. For Cr2 in 44 qubits on 128 ranks that
made a tour of four stops with global bits on both spins affordable. It has 25 passes of blocks and sends 7.0 vectors. Without families the plan had 54 passes and global rows alone,
which send as much in H psi but more in the gates. Planning takes 20 s there, and 4 s on one rank. Our first search took 48 s, because it counted every candidate's work over all pairs of counts.

Smaller things, each by itself, from 66:

| Change | Time | Kept |
| --- | --- | --- |
| Columns in ascending order, not sorted by their number of targets | 70 | No |
| No prefetch of `lam` | 74 | No |
| No prefetch of sources | 66 | No: the trivial group shares the loop |
| Lines in ascending order, not by label (38 qubits) | 85 against 82 | No |

## One spin

A core has about seven members of one label, not 55, so whatever is done once for each core or member now counts. The first version listed only those, from a mask of free pairs, and
took 69 where the prototype takes 24. We blamed mispredicted branches, and then scattered weights. Sorting cores gained nothing at first, since finding the key cost as much as it saved. A profile showed
the plain cause: about 1,350 instructions for a core, of which 200 are multiply-adds.

| Step, for Cr2 in 34 qubits | Time |
| --- | --- |
| Members of one label | 69 |
| Groups of cores span 12 low orbitals in place of 9 | 55 |
| Weights numbered by class | No change |
| Members listed in batches, loops not unrolled, results stored target by target | 54, and 50 with cores sorted |
| Keys and rows found in loops of their own, so that no store holds up their loads | 53, and 42 with cores sorted |

At 38 qubits eight panels overflow the third-level cache, and the time doubled. A class with two tiles had prefetched only its sources. With its results too, one spin fell from
about 40 to 30 on a shard. Groups of 11 orbitals were no slower than 12. A Gray code over groups gained nothing that we could tell from noise. Sharing two panels among eight threads took 208.

The prototype is still quicker here, because it reads lists that were made beforehand. Listing is two fifths of our time. But such lists take 4 to 8 bytes for each of C(n, k) C(k, 2) members,
which is 155 to 310 MB for each spin and layout at 44 qubits. We kept the memory. Lists for small sides only would be a second way to do one thing, for a fifteenth of a step.

## Pair passes, and the wrong choice

The planner had picked a pair pass for the plain sector of Cr2 in 34 qubits. Its model divided the products by the group's order, rightly, but priced the copy to the lanes at 0.69,
and that copy is nearly all the time once products are skipped. Eight problems gave 1.4. The model of blocks existed twice, in the planner and more crudely in the forecast, which knew nothing of idle lanes or short
lines. One count now serves both, fitted to every pass of about 30 runs on one thread. The forecast is 0.9 to 1.4 times their totals, since we added a margin for cores that share a cache.
That sector now takes 12 passes of blocks, and H psi takes 8.1 s on 8 threads where 8.7 are forecast. It had been reported as 31 s. Version 1 of the planner keeps its own formula, so stored runs grow as before.

| Between the spins, one thread | Pair pass on the plain sector, for each amplitude of the irrep | Blocks on the irrep |
| --- | --- | --- |
| Cr2 in 32 qubits, D2h | 1,410 | 60 |
| Water in 38 qubits, C2v | 192 | 109 |
| 4 + 4 in 20 orbitals, eight irreps | 210 | 182 |
| 3 + 3 in 22 orbitals, eight irreps | 160 | 252 |

So the pair pass wins only in very dilute sectors. Those are small, and `auto` keeps them [plain](finding-symmetry.md). We did not port it. A port that skipped the zeros' copies
might win up to about 5 + 5 electrons in 26 orbitals.

## Where it ends

The whole H psi on 8 threads, each pair in one sitting:

| Problem | Ours | Forecast | Other |
| --- | --- | --- | --- |
| Cr2 in 32 qubits | 0.32 s | 0.32 s | PySCF's `direct_spin1_symm`: 4.4 s |
| Cr2 in 34 qubits | 1.17 and 1.08 s | 1.08 s | Prototype: 1.57 and 1.73 s |
| Cr2 in 38 qubits | 20.1 s | 19.4 s | Prototype: 27.5 s |
| Water in 38 qubits | 1.01 s | 0.82 s | |

| Roofline, computed | Multiply-adds, at 50 G a second | Trips of 16 bytes, at a shuffle's 0.7 to 0.8 | Measured | Share of their sum |
| --- | --- | --- | --- | --- |
| Cr2 in 34 qubits | 937: 19 | 26: 18 | 120 | 31% |
| Cr2 in 38 qubits | 1,468: 29 | 28: 22 | 150 | 34% |

A profile of the blocks gave the product loops a little over a third, waiting for sources from the outer caches a quarter, and the transposing copies another quarter. Half-size tiles with long lines
do not fit the second-level cache, and short lines cost more than that does. Within one spin a product has about seven sources, so storing its results costs as much as making them, and listing comes on top.

On the fullest of 128 ranks, Cr2 in 44 qubits held two vectors of 4.3 GiB and 590 MiB beside them, with four threads and the planner in the same process.

The forecast is weakest for the terms within a spin along a tour. Its stops cut the eight classes further, to one or two members each. At 16 orbitals they took 150, where 107 are forecast.
