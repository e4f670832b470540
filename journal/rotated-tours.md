# A sector's plans through rotated bases

**Problem.** [Rotated bases](rotated-bases.md) need all columns and the turned rows in one shard, and they change psi's last bits. Plans had to send no more than before, go on with
other rank counts, and keep every check for damage.

## Room for more ranks

A pass that turns all orbitals has no bit left to make global. Blocks had left three.

| Option | Cost on the planned ranks | On more ranks |
| --- | --- | --- |
| No room: further ranks are spares. Our first version | None | A run that began on one machine could not move to several |
| Each stop leaves one more orbital unturned | For a tour, one basis in 13 to 15. For one rank, three stops and a pass for the rows: 125 ns against 105 at 24 qubits, and 178 against 123 at 28 | Twice as many, with the usual bytes |
| Trips by columns run on borrowed columns | None | Any number of row shards, but each basis sends both vectors there and back |

Tours take the last two together, and plans for one rank only the last. We had dismissed borrowing as useless, since it is slower than one rank on any network. But memory can force the move, and the bits must survive it.
It took no change to a kernel. Bands of all shards, cut to a few columns, are just a narrow matrix, and the energy is summed exactly for each lane. The bits agreed at the first run.

Allowing it had a price. The placement preferred even ranks at any cost, so on 1.5 times the planned ranks it borrowed: 47 vectors a step against 12 for `uccsd-32` on 3. It now gives up evenness that doubles the time.

If three disjoint sets of g + 1 orbitals do not fit, as for 31 ranks at 32 qubits, a layout takes two or three stops with different spare orbitals. That costs trips and no bytes.
A side effect is that twice the ranks now send less than they did: 29 vectors a step against 40 for `uccsd-32`, planned for 31 and placed on 62.

A tour on one rank takes about 1.45 times as long as a single stop. So the one plan that a cluster makes without `--ranks` is further from the best than it was, though quicker than before.

## Bytes

The layouts are those of [the usual tour](sector-tour.md). Twenty plans of `uccsd` and `lucj` at 24 to 32 qubits, on 1 to 31 ranks, send the same to 0.1 vector.

We hoped to save a leg by ending the tour where the adjoint's second stage begins, with the circuit's last stage done by direct exchanges. That pays if those send under 1.9 vectors.
In seven plans they would send 4.3 to 18, or the gates allow none. The leg was free already: the last stage flips no global row of the tour's first stop, so it runs there. H psi sends 5.7 vectors on 16 ranks.

Where the last stage acts on the columns alone, the rows' own terms commute with it. [Late terms](late-terms.md) use that to save the panels.

## What the planner takes

Processor nanoseconds a double on one thread of a busy Xeon, with the kernels as first tuned. A shard is the busiest, and sends nothing.

| Orbitals, electrons, ranks | Other passes | Gain |
| --- | --- | --- |
| 12, 6 + 6, 1 | 137 | 2.2 |
| 14, 7 + 7, 1 | 235 | 2.5 |
| 14, 7 + 7, 4 | 296 | 1.85 |
| 16, 8 + 8, 16 | 451 | 2.55 |
| 14, 10 + 10, 1 | 293 | 2.5 |
| 16, 4 + 4, 1 | 195 | 1.9 |
| 18, 9 + 2, 1 | 363 | 1.5 |
| 19, 3 + 4, 1 | 249 | 0.98 |

We had expected dilute sectors to keep pair passes. With dense integrals they gain too, until a core has more members than the kernel unrolls.
Water is dilute *and* symmetric. At 26 and 28 qubits the first rates gave it rotated bases, which only tied (0.10 s against 0.11): pair passes skip a symmetric state's zeros, and their rates do not know.
So with a point group the forecast must be 1.4 times better. No kind of pass could be retired: irreps, global columns, complex integrals and small sectors use them all.

From 18 orbitals on, a spin's own terms go in five pieces of two bases each. On one thread of the Xeon a single block is a fifth quicker. But with all cores of an EPYC busy, a layer on its panel takes 33 ns a vector against 8 at 17 orbitals.

Where the products of blocks alone would take longer, no blocks are sought, and weights are fitted only for the winner. So planning became quicker: 8 s against 11 to 13 for `uccsd-32` on 16 and 31 ranks.

Larger shards, by `benchmarks/rotated_sector.py` with processor time in place of wall time. Each is one run on 4 threads of the crowded Xeon, in nanoseconds a double:

| Qubits, ranks | Other passes | Rotated | Gain | Forecast gain |
| --- | --- | --- | --- | --- |
| 32, 1 (wall time) | 368 | 140 | 2.6 | 2.9 |
| 34, 1 | 537 | 231 | 2.3 | 3.3 |
| 32, 16 | 613 | 228 | 2.7 | 2.3 |
| 38, 16 | 1,070 | 390 | 2.7 | 3.0 |

On 32 vCPUs of an EPYC whose host was overloaded, the third row gained 2.2, 1.3 and 2.5. The rates were set from the small shards above, and have no term for panels that overflow the caches.

## Checks

A step with a gradient needed nothing new, since the adjoint brings psi back to its start. With one vector, and for ADAPT's pool, the digest before and after had shown any changed bit.

| Option | Sees | Misses |
| --- | --- | --- |
| Exactly reversible turns, by lifting on integers (not built) | Any bit | It would round amplitudes to a grid |
| The checksum that passes keep up | Any change of a value at rest | Values that change places |
| The overlap with a random vector, before and after | Any change above 1e-11, also in a thread's hands | Smaller ones |

We use the last two. The random vector first had entries of ±1, and its test failed: two exchanged amplitudes have equal signs half of the time. Its entries now have sizes from 1 to 2.
A grid of 2⁻⁵⁰ would have raised false alarms on some uniform states of 38 qubits, whose amplitudes all round one way. It is 2⁻⁶¹.

Two other things read what had changed:

- Passes carry the parities outside which psi is zero, and shuffles skip such rows. Noise left there would land in places that depend on the ranks. So an operator with such parities is not rotated, and observables after a rotated one carry none.
- The optimizer's scale was the sum of the sizes of all numbers in H's passes, and fitted weights are several times larger. Rotated terms store the integrals' own sum.

Two side effects were first named as limits, and later treated as bugs:

- A stop takes its energy from lam itself, so the overlap after the adjoint need not show two values of lam that change places within it. One such swap at a random moment, on a full vector, moved a result by 1e-4 unnoticed.
- Derivatives that symmetry makes zero are now noise. On a symmetric chain of 12 hydrogens, 60 steps of Adam took the forbidden angles to 5e-4, where release 0.3.0 kept them at 0. L-BFGS left them at 0.

## Against an outside oracle

Fully entangled states with energies and gradients from ffsim and JAX: 24 qubits (complex) and 26 on 1, 2, 5, 16 and 31 ranks, 28 on 1, 5 and 31, 30 (complex) on 2, and 32 on 1 and 5.
All 16 plans were rotated. The worst errors were 4.7e-14 in an energy and 2.0e-14 in a derivative.
A real state of 34 qubits, on 1 and 16 ranks, was within 6.8e-14 and 1.3e-14.
