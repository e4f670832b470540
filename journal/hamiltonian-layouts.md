# Layouts and headroom for a molecule

**Problem.** At 38 qubits on 512 ranks, 37,336 flips must each be local once, within 8 layouts and 15
shard volumes. The kernel also wants what is left for each pass to be a full product of pairs on one
side and pairs on the other, or its dense blocks fill with zeros.

**Options.** A search over arbitrary global sets reaches 7 layouts, but leaves the late ones ragged
remainders. Making only one spin global reaches 7 too: six sets of 10 orbitals cover the pairs of 19,
and one layout with the other spin global takes the rest. Every pass is then a product, and the search
is over 171 pairs instead of 37,336 flips. We built only this. It gives 46 passes and 14.8 volumes with
entry and exit. Planning takes 0.5 s and binding 0.5 s, for 23 MiB of tables and 8 MiB of scratch a thread.

Its weakness is many ranks for few orbitals. With fewer than three local orbitals of the global spin the
planner falls back to Pauli passes: 24 qubits on 1,024 ranks take 53 layouts. With 4,096 shards, 38
qubits take 12.

**Headroom.** We first kept three bits of every shard free, so that a run could lose a machine and stay
even. That was not cheap for small shards: 30 qubits on 256 ranks took 44 passes, and 23 with one bit.
Uneven shares matter for memory only when shards are large, and there no tile comes near the limit. So
three bits are kept from 2²⁶ doubles up, one bit below that, and more where it costs 3 to 7%.

**Lanes.** On one rank the orbitals that a tile leaves out serve as lanes for several passes: 4 sets of
lanes for 11 passes at 24 qubits. A global bit takes one of those orbitals, and a greedy choice then
changed lanes at every pass. Keeping lanes across a remap, and ending each layout on lanes that suit the
next, brought 11 sets down to 8 on two ranks, and 20 to 16 at 38 qubits.
