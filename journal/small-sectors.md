# Small and lopsided sectors

Three slow calls had been seen once each, on inputs that were not kept. All times here are from a Zen 5 machine with 32 virtual cores and a load of 30 to 85.
A core's speed changes by two times with what its sibling does, so only figures in one row or column compare.

## Deep circuits on eight threads

**Problem.** 1,200 random excitations at 14 to 22 qubits took up to 1.8 times as long as in release 0.1.0, though one thread was quicker.
[An earlier entry](sector-gates.md#middle-sizes-on-eight-threads) did not find out why.

**The cause.** Each pass hands nearly every cache line to another core, and here that is slow. [migration.c](small-sectors/migration.c) lets
eight threads each change 180 KiB in random order, which is one pass of `spinorbit-20`. A single cache line takes 300 to 400 ns from core to core.

| Microseconds a pass | Each keeps its part | The parts change hands |
| --- | --- | --- |
| As it is | 64, as the first run | 127 |
| After prefetches, to read or to write | 29 | 119 to 123 |
| After a load and a store for each line, in order | 30 | 74 |

So a pass cannot take under about 45 to 95 µs more than its arithmetic, whatever the kernel does. The sector kernel takes 100 to 120 µs for a forward pass,
and is at that limit. Release 0.1.0 took 170 µs, but it had 122 passes where we have 219. Its scalar kernel needed spectators only for threads, and ours needs three more
for lanes. The plan cannot depend on the threads, so the choice is between fewer passes and none.

| Option | `spinorbit-20`: passes | Forward and adjoint, ms, on 1 thread | On 8 | Verdict |
| --- | --- | --- | --- | --- |
| As it was | 219 | 46, 79 | 22, 39 | Kept at this size |
| One more qubit in the tile | 170 | 45, 86 | 23, 42 | Too few blocks for the threads |
| Two more, and five lanes to a block, for more blocks | 144 | 73, 160 | 28, 59 | A copy costs the same with empty lanes |
| Three more, and two lanes | 106 | 111, 250 | 42, 69 | The same |
| In place, two row spectators | 111 | 36, 62 | 38, 63 | Threads gain nothing |
| In place, four row spectators | 208 | 47, 70 | 27, 40 | As many passes again |
| That, with a load and a store for each line first | 208 | | 25, 42 | The gain of the experiment above did not appear |

**In place** means that a block is not copied into lanes. Its rows and columns get lists of offsets, and the same loops run on one amplitude at a time.
The order of every sum stays, so a pass has the same bits either way, and the plan needs no new field: a tile of whole rows that keeps the column order runs in place.
I expected 0.5 ns for a pair of amplitudes. It takes 1.35, for about 18 instructions. So it wins only where lanes were half empty. Milliseconds for both sweeps, from the quietest runs:

| Circuit | States | Copies, 1 thread | Copies, 8 threads | In place, 1 thread |
| --- | --- | --- | --- | --- |
| `spinorbit-12` | 924 | 4.1 | | 4.4 |
| `spinorbit-14` | 3,003 | 7.6 | 7.7 | 4.6 |
| `spinorbit-16` | 12,870 | 17 | 15 | 9.0 |
| `spinorbit-18` | 43,758 | 43 | 24 | 24 |
| `excite-20` | 63,504 | 52 | 28 | 34 |
| `uccsd-20`, in 32 passes | 63,504 | 10 | | 12 |
| `lucj-20`, in 10 passes | 63,504 | 16 | | 33 |

That gives the range of sizes, and the rule that the copies must need more passes than half the rotations' shares of the state. One spectator in place of two
would take 2.9 ms for `spinorbit-14`, but such a run could go on with only two ranks.

**Ancillas** are rarely flipped, so as spectators they allow long passes, and each of their values can stay with one thread. If the search may put them in a long pass's
tile, that pass also rotates the zeros by which they widen the sector. So they enter a tile only for their own gates. On 8 threads the sweeps of `excite-21-free3` fell from 49 to 35 ms.
With ancillas among the columns, threads share cache lines: `excite-22-free3` rose from 49 to between 59 and 81 ms, so those keep their copies.

**Threads** are now limited to the full sets of lanes that a pass has, but not to fewer than eight. On the busy machine `excite-20` on 32 threads took 51 to 55 ms
with the limit, 56 to 58 in release 0.2.0, and 50 to 52 in 0.1.0. That is too close to call.

**Not reached.** On a busy machine one thread shares its core, and the gain in place shrinks. On 8 threads spin-orbit circuits are level with release 0.1.0 only at 14 qubits, and
at 18 as slow as they were ([the figures](earlier-figures/performance.md#circuits-that-conserve-electrons)). The slow case with ancillas proved to be `spinorbit-22-free3`, which is too large to run in place. What is left to try is a scalar block in scratch with five spectators, as 0.1.0 had, or
vector compression of the column pairs in place, whose sums would need an order that no layout changes.

## A forced sector with no columns

**Problem.** A gradient at 22 qubits took 46 s on 3 ranks. It appears if a circuit conserves next to nothing, such as one idle qubit. All free qubits joined the rows, which left
one column qubit or none. Every row then has one amplitude, and a Pauli pass pays 25 ns for each row and flip.

| Rows + columns | Stored | 300 terms of four qubits, 1 rank, s for H psi | On 3 ranks |
| --- | --- | --- | --- |
| 22 + 0 | 4.2 million | 92 | 29, and 6.5 for exchanges |
| 11 + 11 | 4.2 million | 4.5 | 1.6, and 0.2 |
| 21 + 1, another operator | 2.1 million | 31 | 11, and 2.9 |
| 1 + 21, that operator | 2.1 million | 8.9 | 2.7, and 0.4 |

Dropping lopsided choices altogether was the first fix. But ten counted qubits beside fourteen free ones would then lose a sixfold saving of memory. So the short side becomes
the rows, and is priced at about four times its size, as the table suggests.

A second fault was found on the way. The rule that lets a tile hold all counted qubits also *limited* it to them, so with one counted qubit each rotation had a pass of its own.
On one rank the sweeps took 10 to 20 s, and now take 0.1. Runs that release 0.2.0 began keep the old rule, and so their bits.

An empty or a full spin also gives one column, but at 22 qubits such a sector has 462 states, and a gradient takes 20 ms on 3 ranks. Nothing was changed for it.

## The variance in 34 qubits

Of 59 problems from the differential tests, only one kind was slow in release 0.2.0: two-electron terms that mix the spins, on a circuit that keeps them. About 150,000 Pauli terms then
leave a sector of 18,000 states, and a variance took 10 to 16 s where a gradient takes 0.06. The 97 s themselves were not seen again. [Images on fewer counts](irrep-observables.md#the-variance) had
already brought those to 1.1 to 1.9 s.

Under the profiler, half of the rest was a Python loop that split terms into factors, and four fifths for 3,000 terms of eight qubits, whose products are terms too. It is now a kernel, which made the same
tables for 300 random inputs. The same loop ran whenever a rank bound a Pauli pass.

Tickets twelve times as large took 0.7 s for 1.7 on one spin-mixing operator, but 10 s for 5.7 on 1,000 terms of eight qubits, so they stay.

Thousands of unrelated Pauli terms remain slow. The product of two flips of eight qubits connects about 400 of 462,400 states, yet the kernel visits all. A kernel that lists
only the connected rows and columns would gain an estimated 3 to 10 times. It was not built, nor were molecular passes onto another irrep.
