# Packed lanes for electron sectors and small states

**Problem.** A circuit that keeps its electron counts fills 5% of a 24-qubit state. Skipping blocks of
zeros brought H psi only from 210 to 95 ms on 8 cores. Sixteen lanes on four qubits span five electron
counts, so 21% of the blocks were live, every pass still read everything to find that out, and the
shuffles moved zeros. At 20 qubits, waking the threads for ten calls cost more than the arithmetic.

**Choice.** The lowering already proves which counts a circuit keeps. A pass may therefore take as its
lanes any sixteen indices that have the right counts, with scalar loads. It needs no lowest bits, so
all passes of a layout are one call.

The catch is the promise of equal bits, since which indices share a row now depends on the layout. The
arithmetic of a lane does not depend on its place. Only the energy did, through the sum over lanes, so
each lane now adds its own energy to the exact sum. A side effect is that the tile is just the two sides,
which gives small plans four more bits of headroom.

| Milliseconds, busy Zen 5 machine | Lowest bits | Packed |
| --- | --- | --- |
| Sector, 16 qubits | 1.9 | 0.3 |
| Sector, 20 qubits, 8 threads | 12 | 2.4 |
| Sector, 24 qubits, 8 threads | 95 | 33 |
| Sector, 28 qubits, 8 threads | 1,700 | 670 |
| Dense, 16 qubits, 1 and 8 threads | 2.3, 2.9 | 2.3, 1.2 |
| Dense, 20 qubits, 1, 8 and 32 threads | 42, 13, 27 | 71, 13, 9.5 |

Dense states are packed up to 2²¹ doubles. That loses on one thread at 20 qubits, and wins on the many
that such a run usually has. A plan cannot depend on the thread count.

**What failed.** The first gather went lane by lane through a whole line
([by_lane.py](packed-lanes/by_lane.py)). Row by row is better once a line outgrows the first-level cache:
77 against 125 ms with sides of 6 and 12. The first cost model counted only idle lanes and chose sides of
4 and 12, at 115 ms. It missed that a sector's amplitudes lie about 1.4 to a cache line, so that memory
sets the pace.

**Not built.** Copying the sector into a compact array once would remove those misses. It needs a tenth
of a vector more memory, which large runs do not have, and we estimated a gain of a tenth of a step at
24 qubits.
