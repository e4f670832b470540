# Home as a stop, and lending psi

## Problem

On links of 7.5 Gbit/s a step of `su2-linear-38` on 512 ranks was forecast at 115 s, and 57 are wanted. H's tour sent 8.8 vectors, at 9.9 s each. It also hid only half of its 35 s of arithmetic, since no address bit cuts a stop.
[On 512 real ranks](where-the-time-goes.md), a third of a step was waiting, because every remap is a barrier.

Seconds at full size are forecasts, for 16 vCPUs of speed 0.67 a rank. Vectors are counted on the busiest link.

## Each change by itself

| At 38 qubits on 512 ranks: vectors that H sends, and the step | `su2-linear` | `ladder` |
| --- | --- | --- |
| Before | 8.8, 115 s | 8.9, 90 s |
| Home is a stop | 6.9, 99 s | Not taken |
| Lent, in one pair of buffers: 2.4 GiB | 6.0, 115 s | 7.9, 97 s |
| Two pairs: 5.2 GiB | 6.1, 77 s | 7.9, 78 s |
| Three pairs of a quarter of a vector | 6.0, 72 s | 7.9, 75 s |

These are without [kept states](../docs/internals/kept-states.md). `su2-linear` then takes 1.16 of its link's time, and the rest is the sweeps, during which the link is idle. On 511 ranks it takes 80 s, with the plan for 512.

With marks, and with the gathers at their measured rates, `qshard plan --ranks 512 --threads 16 --network-gbit 7.5 --core-speed 0.67 --memory-gib M` gives:

| | Before | 18 GiB | 24 GiB | 64 GiB | Wanted |
| --- | --- | --- | --- | --- | --- |
| `su2-linear-38` | 115 s | 99 s, in place | 76 s | 72 s, and 81 s on 500 ranks | 57 s |
| `ladder-38` | 90 s | 78 s | | 67 s | 57 s |
| `scramble-38` | 513 s | | | 449 s | 330 s |

**No target is met.** `ladder` and `scramble` do not end with one spin local, so four stops travel.

## Measured

Network namespaces with limited links, one rank on each, all on four cores of a machine that was ten times overloaded. So each figure is only one or two steps of one run, and the link's time, from the kernel's counts, is the firmer one.
One build ran all, with the planner's choices switched off in the client. `su2-linear` has 8 layers here, so that its sweeps send as little as at full size. To fit the time, the states are small, and the limit on one stop's blocks was raised from 0.36 to 0.45 of a shard.

| Workload, ranks, Mbit/s | Neither: GB, link, step | Home is a stop | Lent, with one stop |
| --- | --- | --- | --- |
| `su2-linear-24`, 16, 50 | 1.52, 14.2 s, 18.1 and 18.5 s | 1.26, 11.8 s, 15.0 and 15.1 s | 0.55, 5.3 s, 8.4 and 7.1 s |
| The same, 12, 60 | 1.80, 22.0 s, 27.1 s | | 0.50, 5.6 s, 7.7 s |
| `ladder-24`, 8, 120 | 2.48, 19.1 s, 24.6 s | | 2.01, 15.6 s, 19.3 s |
| `scramble-24`, 6, 800, where the cores were the limit | 10.67, 18.4 s, 44 s | | 9.78, 16.6 s, 33 s |

With the usual limit, `su2-linear-26` on 16 ranks at 200 Mbit/s sent 6.18, 5.17 and 2.16 GB. Its steps took 28 to 30, 23 to 26 and 17 to 19 s, where the cores were the limit. All energies agreed to 3e-15.
These gains are those of one stop. **Four lent stops, as at full size, have not been timed on links.**

## Home as a stop

A spin's own terms need that spin local, which took a fourth stop. If the circuit ends with only the other spin's qubits global, home can apply them.
Both searches for stages now also try a last stage in which one spin is forced local, and the planner compares what the sweeps lose with what the tour gains.

That often costs a remap, which sends three vectors to save two. So it is a choice: `su2-linear-28` on 16 ranks and `ladder-38` keep their stages. For `su2-linear-38` the sweeps send 0.3 vectors instead of 0.07.
Three stops of rows in a row need one more shuffle, since the middle one has no row that both of its remaps leave alone.

## Lending

| Option | Vectors | Why not |
| --- | --- | --- |
| Lend whole vectors, and keep today's passes | 6 | Three more vectors of memory, and no way to shrink with the same bits |
| Rounds by the parities and the imaginary axis | 6 | Those are the global bits that let three stops suffice. A round without one needs seven rows global, and 21 do not fit 19 |
| Counts as slices of the tour in place | 6.9 | No swap of address bits reaches them, and psi must come back |
| Blocks by counts, dealt to any rank | 6 | Built |

[Dealing by counts](rotated-full-vector.md#three-tours) had lost before, for want of an uneven exchange in place. A copy needs none. And a block is a sector's matrix, so no kernel for terms had to be written.

Three gains were not planned.

- **One stop is often enough.** The largest count of both spins is 3 to 4% of a state. Up to 8 ranks, or 16 if complex, such blocks can be dealt with all rows turned. `su2-linear-28` on 16 ranks sends 1.9 vectors for 5.6, and has 8 bases for 11.
- **Six unturned rows do for `ladder-38`,** where the tour needs seven and leaves 1,715 flips to electron passes.
- **Any rank count is as good as a power of two.** Blocks go where there is least to do, so no overflow shard travels.

A receiver may order a block's strings as it likes. With the global bits first, each sender's piece is a rectangle, which the exchange fills directly. That saved two of four copies.

### The schedule

| Each change, for `su2-linear-38` with three pairs | Step |
| --- | --- |
| Each stage of the cores in the order of the rounds, as for borrowed panels | 81 s |
| Only taking back in order, and a round's tail listed when its buffers are next needed | 72 s |

In the first, a round that stays at home held up the lending of the next, and nothing overlapped. Such rounds lie between those of the first travelling stop. That changes the order of two additions to zero, and so no bit.

On 511 ranks the rounds were first 1.6 to 1.9 times as long as their mean. Inner bits counted as global, so a round had 64 equal blocks of each size and no small ones. Now it is 1.08 to 1.18.

### Pauses

A round's buffers could go with a handover, but they are up to 1.6 vectors more, under a notice of 30 s. Finishing the open rounds first would take an estimated 13 s of it. So they are dropped and lent again afterwards, which needs no state at all.
The price is that a round's sums are kept apart until it is taken back.

A rehearsal hashes what a rank sends, which now depends on the spare memory. The leader had compared only plans and placements, and would have blamed a sound machine.

### Real blocks

One rank's rounds of `su2-linear-38` at full size, on four threads of a busy Emerald Rapids. Nanoseconds of processor time a double, two rounds each:

| Stop | Computing | Forecast | Gathering | Adding |
| --- | --- | --- | --- | --- |
| The rows' own terms, at home | 83, 95 | 71 | 4.0, 4.3 | 5.2, 7.2 |
| Six bases | 60, 67 | 62 | 3.2, 3.6 | 4.5, 5.2 |
| Five, and two pieces of the columns' terms | 72, 86 | 83 | 3.8, 4.0 | 5.4, 5.9 |
| Five, and three pieces | 106, 113 | 97 | 3.6, 4.3 | 4.7, 6.0 |

We had guessed 1.8 and 2.4 for the last two columns. On a smaller shard, tickets that stay in L1 and prefetching two rows ahead took them from 4.7 and 5.8 to 3.2 and 3.8, which the forecast now has. A trip through memory takes about 1.
Building the tables takes 5 s and 180 MiB on each machine.

## In two vectors

A block is turned in place, so its copy and its result must both be on one rank. The largest is 15% of a complex shard at full size, and 30% of a real one.
At first a plan that lent psi needed two such blocks for good, and the machines' size decided whether it lent. So a run was refused on smaller machines, and equal commands gave other bits on other machines.

| Way to the same bits in two vectors | Verdict |
| --- | --- |
| Give the tour in place the same bits | A stop leaves its rounding in psi, and the next one must not see it. That takes a forward sweep for each stop, and a third vector for each result |
| Keep lam packed by counts, and use its end until it is filled | The last blocks find no room. They shrink only with one spin's count, so at 38 qubits the last 12% of a complex state would not fit, and more of a real one |
| Let lending round as the tour does | Both vectors go from stop to stop, and rounds in place need an uneven exchange. It sends a vector more |
| Spread every block over all ranks | About 10,000 blocks one after another, with three rows a rank |
| **Lend from lam, use psi's memory, and run the circuit again** | Built. We had turned it down for want of a conserved address bit, and because half a vector is too small |

The two spins' parities cut every stop into the same four classes. So one class's results need only a quarter of psi's memory until they replace its amplitudes, and three quarters are left for the buffers.
No address bit is needed: the class fixes one bit of each spin, so dropping those two from the offsets packs it. The rarest counts had shared blocks across parities, and now share them by parity.

On twice the ranks a block can exceed a rank's whole vector. It is then spread over a team that borrows columns, as a sector's stop does on too many ranks. Each team has one block in a round, so all make the same number of exchanges.

### Which plans lend

Forecasts in seconds for 16 vCPUs and 7.5 Gbit/s, without a grid or kept states.

| Workload, ranks | Tour | Lent in two vectors | Lent with ample memory | Lends by default |
| --- | --- | --- | --- | --- |
| `su2-linear-38`, 512 | 99 | 85 | 72 | Yes |
| `su2-linear-34`, 64 | 43 | 43 | 35 | Yes |
| `su2-linear-32`, 16 | 34 | 25 | 17 | Yes |
| `ladder-38`, 512 | 89 | 110 | 75 | With a grid |
| `ladder-32`, 8 | 56 | 57 | 41 | No |
| `scramble-32`, 8 | 336 | 424 | 324 | No |

**For a dear forward sweep, one plan cannot be best on both kinds of machine.** Of `ladder-38`'s 110 s, 17 are the second forward sweep, and 18 come from having room for only one pair. The last block is computed when both vectors are full, so something must be computed again.
Small machines must not get slower than in 0.4.1, so such a plan lends only under `--spare-memory-gib`, which `plan` advises.

A grid leaves some slack. At first only 40% of the loss then counted, from 2^35 doubles on. Now [both plans' schedules](one-schedule.md#for-lending-psi-adopted) decide, with the same choices. With grid and kept states:

| On 512 ranks | 0.4.1 | Tour: two vectors, 64 GiB | Lent: two vectors, 64 GiB | Default |
| --- | --- | --- | --- | --- |
| `su2-linear-38` | 115 | | 72, 61 | Lent |
| `ladder-38` | 90 | 74, 69 | 91, 56 | Lent |
| `scramble-38` | 513 | 398, 375 | 504, 359 | Tour |

`ladder-38` is about the dearest that lends. In two vectors it is level with 0.4.1, whose forecast had rates that have since proved too low.

The tables of the stops take 220 MiB a rank more than a tour's at 38 qubits, which is 1.3% of the need. The tour makes its own as it goes, and these take 5 s to build.
One stop is not taken beyond 0.36 of a shard, since two blocks and a class must fit in psi. `ladder-28` on 16 ranks would otherwise send 1.9 vectors for 6.8.

## A second home: not built

The gradient is linear in H. So both sweeps could run again and end with nine rows global, which makes that stop a home too. Two stops with five unturned rows then travel, in blocks of 2.4 GiB. For `su2-linear-38`, from the forecast's own parts:

| | Link | Cores | Step | Memory, in vectors |
| --- | --- | --- | --- | --- |
| One home | 62 s | 50 s | 72 s | 2.7 to 3.6 |
| The second after the first | 45 s | 62 s | About 73 s | 3.2 |
| The second's sweeps while the first's rounds travel | 45 s | 62 s | 62 s at best | Over 5 |

In turn it gains nothing: 20 s less on the link cost 13 s of sweeps, and a stop that no longer hides. At the 25 Gbit/s by which plans are priced the cores are the limit, and both ways lose.
The overlapped one is the only way that we know towards 57 s with exact amplitudes, and it also needs the cores a tenth quicker. It takes one schedule over two phases with their own vectors, a second set of checks for the adjoint, and another way to the variance, since no rank would hold H psi.
