# A sector's H psi as a closed tour

**Problem.** H psi, with the remaps into and out of it, sent 8 vectors a step if only the rows had global bits, and 18 to 21 if both spins had.
That was a third to a half of a UCCSD step, and none of it ran beside arithmetic: no pass of a molecule could be sliced, and
borrowed rows were sent, multiplied and returned in turn. We knew from counting the placement's moves.

## Counts

Vectors sent by H psi for `uccsd-38`, with entry and exit. Each column has the changes to its left. They are counts from plans;
three whole steps at 26 qubits on 8 ranks sent within 0.2% of their counts.

| Global rows + columns | Before | Closed | Five stops for nine | No panels |
| --- | --- | --- | --- | --- |
| 4 + 0 | 8.2 | 6.6 | | |
| 6 + 0 | 7.8 | 6.9 | | |
| 2 + 2 | 18.1 | | 12.2 | 8.4 |
| 3 + 3 | 20.6 | | 12.8 | 8.9 |
| 4 + 3 | 21.6 | | 14.0, with six | 10.0 |
| 5 + 4 | 21.3 | 20.5 | | |
| Hubbard model, 3 + 2 | 6.4 | 2.8 | | |

The "five stops" figures for 2 + 2 and 3 + 3 are the last column plus the panels' 3.8 and 3.9.

**Closing the tour** makes its last stop the circuit's last layout. Psi then takes the first leg alone, and there is no leg out.
It only works if the placement follows the stops. Given tiles alone, it sometimes added a layout, so passes now store their global axes. That is a
wish and not a need: it only widens what Belady's rule sees, so any other rank count is still right.

For a lattice we first kept the old choice of each stop's spare axis, and a Hubbard model took three stops on 16 and 64 ranks (4.4 vectors).
The spare axis of the home stop had made more terms leave it than the second stop was chosen for. Choosing it second fixed that for 238 of 240 random homes.

## Finding the stops

A greedy cover gives disjoint stops, and a Metropolis search then tries to do without one. It looks only at the terms that no other stop holds.

| Seeds × visits | 38 qubits, 8 bits and a home of 10 | 4 + 4 | 5 + 4 | Seconds for the last |
| --- | --- | --- | --- | --- |
| 3 × 300 | 7 stops | 6 | 11 | 0.2 |
| 3 × 1,500 | 7 | 6 | 10 | 0.8 |
| 20 × 150 | 6 | 6 | 9 | 0.6 |

Many short tries beat few long ones. But beyond five stops the blocks must be cut so often that a short tour does not pay: with 4 + 4, six stops need 145 passes
between the spins, and the product of three stops for each side needs 70. The planner prices both, and takes the product. So with that many global bits H psi gains little.

Cutting every candidate covering to fit the stops took over half of the time of planning H. Now only the 12 that look best uncut are cut, with the same choices for five stops.

## The terms within a spin

A term within one spin touches at most four orbitals, so the same five stops hold those too, and the panels' 3.9 vectors can go.

| Option | Verdict |
| --- | --- |
| The old kernel on each stop's local orbitals, with zeros for terms done elsewhere | 2.5 times the multiply-adds. Not built |
| Borrowing whole layouts, so that psi never moves: 8 legs for 9 | A unit is all rows by a block of columns, 1.3 GB. Not built |
| Classes of pairs by the earlier stops that they touch | The same multiply-adds as one pass. Built |

We expected the five passes to take 1.4 times as long as one, and they take twice as long. At 32 qubits both spins took 230 ns an amplitude against 100, on a busy machine. With the products
switched off, copies took 17 and listing members 41, against 4 and 14. The rest is short loops: the last stop has 2% of the terms, in classes of two or three members, and takes a tenth of the time.

| Attempt | Result |
| --- | --- |
| Two or four panels share each list of members ([patch](sector-tour/panels_abreast.patch)) | 198 and 216 ns against 178 at 32 qubits; 613 and 652 against 556 at 38 on 8 threads. We suspect the larger working set |
| Prefetching a small class's next members explicitly | 204 against 192, for one spin of 19 orbitals |
| Groups of cores in a Gray code, not by colour | 192 against 216 there (149 against 163 at best), where one pass takes 94 (82). Kept |

The order by colour lets threads share a panel, since neighbours have no member in common. For the same reason it is the worst for a cache. A simulated cache of 1,800 rows
loads each row 5.5 times by colour, and 3.5 times in a Gray code. These panels hold only one shard's strings, so threads seldom share them. If they must, strings of the spectators take turns.

So dropping the panels trades about 135 ns of arithmetic for 3.9 vectors, which cost 180 ns at 25 Gbit/s and 16 cores, and 4,000 at 1 Gbit/s. The planner has both prices.
It is a loss where ranks share a machine, and a plan cannot know that: see the last table.

These passes have a tile, where panels had none, so a five-stop plan cannot spread over more ranks than its smallest stop allows. We thought of borrowing in that case, and
dropped it: five passes that each borrow would send more than the ranks could gain.

## Overlap

**Rounds.** One driver now serves panels, pair rows and Pauli rows. What a rank lends and what it borrows change places in one buffer, as in a remap. That
pays for double buffering: panels hold 4 rounds' worth where three separate areas would have made it 6 to 9. Rounds shrank by a quarter, so the memory is as before.

**Slices.** By rows alone, only one pass on each side of a remap can be sliced: passes are ordered by their block of columns, so neighbours have different rows. Ordering them by rows would
take 13 shuffles a stop for 5. Slicing by columns takes none, provided that a shuffle swaps only the columns that it must. A pass within one spin is sliced by the
other spin's bits, so the one that overwrites lam hides the first leg. A slice leaves nine bits for lanes, since with eight we estimated a third of them empty.

## Measured

[measure.py](sector-tour/measure.py) runs H psi alone, with its way back to the first layout: `uccsd-30` on 8 namespaces with one core and 1 Gbit/s each.
Seconds are medians of 3 alternating runs, in two sittings on a busy machine. In the first, pieces were sized for the planned network, and in the second for this one.
All variants of the tour gave the same energy bits.

| Split | Variant | Vectors | Busiest link, s | Busiest processor, s | H psi, s |
| --- | --- | --- | --- | --- | --- |
| 3 + 0 | Before | 7.7 | 2.8 | 2.6, 2.2 | 5.4, 5.5 |
| | The tour | 6.2 | 2.3 | 2.5, 2.2 | 4.8, 4.6 |
| | With overlapped rounds only | | | 2.9, 2.4 | 4.5, 5.2 |
| | With slices only | | | 2.6, 2.6 | 4.4, 4.2 |
| | With both | | | 2.9, 2.3 | 4.0, 3.8 |
| 2 + 1 | Before | 16.8 | 6.3 | 3.1, 3.0 | 9.5, 9.7 |
| | The tour | 8.1 | 3.1 | 3.8, 3.4 | 6.4, 6.3 |
| | With slices | | | 3.9, 3.8 | 5.6, 5.1 |

The last row is the mean of two variants that are alike there, since nothing is borrowed. Rounds save 0.4 s beside slices in both sittings, of the 0.65 s that panels are on the wire.
Alone they saved 0.3 s once and lost 0.6 s once, which we cannot explain.

H psi stays at 1.4 to 1.7 times its floor. We suspect the small shards: they have only nine or ten bits outside a tile, and those are kept for lanes. We did not measure a larger state.
At 38 qubits on 31 ranks, the pipeline's own model hides 26 of the 27 parts that the remaps take with rows only, and three quarters with five stops.

The arithmetic alone, in core-nanoseconds an amplitude ([lone_rank.py](sector-tour/lone_rank.py)). Release 0.2.0 and this code ran at the same time on one core, so that both met the same neighbours.

| Problem, split | Before | Now | Between the spins | Within a spin | Shuffles |
| --- | --- | --- | --- | --- | --- |
| `uccsd-26`, one rank | 108 | 110 | 75 → 77 | 31 → 31 | 2 → 2 |
| `uccsd-28`, one rank | 133 | 135 | 89 → 91 | 42 → 41 | 2 → 2 |
| Water in 28 qubits, one rank | 76 | 75 | 61 → 61 | 15 → 15 | |
| `uccsd-32`, 4 + 0 | 241 | 255 | 161 → 170 | 70 → 74 | 10 → 12 |
| `uccsd-32`, 5 + 0 | 318 | 308 | 223 → 214 | 83 → 81 | 12 → 13 |
| `uccsd-32`, 2 + 2 | 227 | 386 | 158 → 220 | 66 → 146 | 3 → 20 |
| `uccsd-32`, 3 + 2 | 241 | 389 | 173 → 221 | 65 → 147 | 2 → 21 |
| `uccsd-38`, 3 + 3, in turn on 8 threads, before the Gray code | 816 | 1,150 | 527 → 538 | 266 → 555 | 23 → 57 |

Five stops need a pass for each of the ten pairs of groups of rows, so 32 qubits get 47 passes where 24 did. At 38 qubits the blocks were that small already.
So with global bits on both spins H psi computes 1.4 to 1.7 times as long, for less than half the bytes. That pays below about 60 Gbit/s for 16 cores at 32 qubits, and 35 at 38 (projected).

## Stored runs that grow

ADAPT-VQE plans again in each round, and version 1 chose its blocks anew for each round's last layout. We first let a stored run keep the blocks that it had. That
is simpler, but its later rounds then differed from that version's in the last bits, in 4 of 14 cases. So the old choice was kept, with its prices, until [one planner](one-planner.md) replaced it.
