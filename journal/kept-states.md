# Keeping psi for the adjoint

**Problem.** The adjoint sweep moves psi and lam, so the two sweeps send three times what the forward one does: 43 of 47 vectors for `uccsd-mp2-40`, and 42 of 51 for `scramble-38`.
Cloud machines have 4 GiB a vCPU, of which a job used about one. A copy of psi differs from the undone psi in its last bits, and a run must keep its bits where there is no room for copies.

**Decision.** The plan *marks* where psi is as the forward sweep had it. The placement keeps a copy there, or computes psi again. [The manual](../docs/internals/kept-states.md) has the mechanism.
Bytes are in *vectors* on the busiest link. The least is twice the forward sweep's, and with ample memory the marks come within 0 to 7% of that.

## Forecasts

By `step_time`, at core speed 0.67. Sectors are on 32 machines of 64 vCPUs and 30 Gbit/s, and full vectors on 512 of 16 vCPUs and 7.5 Gbit/s.
Each row compares one plan with and without marks. No full vector lends psi here, and `lucj` has no product start.

| Workload, GiB a machine | Adjoint sends | With marks | Spare memory, GB | Step, s | With marks | One rank lost: without, with | Moved to no room |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `uccsd-40`, whole sector, 256 | 4.91 | 2.46 | 24 | 33.2 | 26.7 | | |
| The same, 40 | | 3.42 | 15 | | 29.1 | | |
| The same, 24 | | 4.46 | 0 | | 32.4 | | |
| `uccsd-40`, even storage, 256 | 3.12 | 1.63 | 15 | 24.1 | 20.4 | 24.3, 20.5 | 25.6 |
| `lucj-40`, 256 | 3.87 | 1.94 | 39 | 56.0 | 48.0 | | |
| The same, 42 | | no marks | 0 | | 56.0 | | |
| `uccsd-mp2-40`, even storage, 256 | 26.7 | 15.2 | 166 | 124.8 | 93.4 | 133.9, 99.6 | **2,687** |
| `uccsd-mp2-40`, whole sector, 100 | 29.0 | 22.6 | 65 | 135.3 | 118.5 | | |
| The same, 24 | | no marks | 0 | | 135.3 | | |
| `ladder-38`, 64 | 4.09 | 2.04 | 9 | 89.3 | 80.7 | 107.5, 100.3 | 93.4 |
| The same, 10 | | no marks | 0 | | 89.3 | | |
| `scramble-38`, 64 | 27.9 | 23.0 | 35 | 494.6 | 449.8 | 541.0, 505.1 | 596.8 |
| The same, 20 | | 27.0 | 0 | | 487.3 | | |

## Measured

On 8 ranks, with the generators' random angles, except ADAPT's trained ones. States this small get marks only if asked, so the limit of 256 MiB was lifted.
The gradients of the last four, with and without marks, agreed to 9e-15, and the forecast's bytes were within 1.5%.

| Workload | MB sent in a step | With marks | Step, s | With marks |
| --- | --- | --- | --- | --- |
| `uccsd-28` | 811 | 644 | 4.38 | 3.87 |
| `lucj-28` | 1,671 | 1,342 | 8.04 | 6.73 |
| `uccsd-mp2-28` | 5,761 | 3,963 | | |
| ADAPT, 24 qubits and 355 angles | 94 | 71 | | |
| `ladder-24` | 2,472 | 1,885 | | |
| `scramble-24` | 13,389 | 9,631 | | |

Each time is one step, on 8 network namespaces of 250 Mbit/s that shared four cores of a busy machine. At three times that load and 300 Mbit/s the cores were the limit, and marks gained nothing: 6.1 against 5.9 s, and 9.2 against 9.3.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Who decides | Marks that suit any memory | Only those whose journey is cheaper than sending psi. That is the rows with no spare memory above: 2% |
| | Marks for the size of the first machines | Chosen. Runs are then equal only if they start on like machines. Vectors under 256 MiB get none, so that small runs stay equal to local ones |
| | `--spare-memory-gib` | Added, since runs with the same `--ranks` on other machines had no way to be equal |
| | Round psi to a grid at each mark, so that undoing and rounding again gives the forward bits | On paper it would need no marks and no journeys. But the grid must exceed the error of undoing, which follows the largest amplitudes. For a peaked state of 2^38 amplitudes that costs about 1e-8 |
| A direct pass | Keep the amplitudes that it changes, and write them into the undone psi | Our first design. That psi is a mixture, and only a third vector could compute it again |
| | Keep what the pass *received* | Chosen. The generator commutes with its gate, so the derivative can take both vectors before the gate. The same journal replays the pass with no exchange, so a stage needs one copy |
| Layouts | Mirror every move of the forward sweep | A sector's two sweeps have other tiles and column orders |
| | Pin only the global axes, and reorder psi locally | Chosen. It costs up to two trips, while lam travels. A journal is stored by the qubits' values, and needs none |
| A full vector's coordinates | Convert between the two sweeps' | Their shards are named by other parities, so amplitudes would travel. The forward sweep takes the adjoint's tiles instead: `ladder-38` computes 2% more, with its copies and checks |
| Handovers | Carry the copies | 166 GB take 44 s at 30 Gbit/s, and a notice has 30 |
| | Drop them, and make one journey at the next group | Chosen. Ranks cannot pause inside a group, which lasts a stage at most |
| The discarded psi | Compare with the copy | It lies on other ranks |
| | Random projections | Chosen. Undone gates spread damage, so one projection can be small by chance. There are two, in one trip, and a twentieth of the usual tolerance |
| | A random product state, which needs no hash | Damage that single-qubit gates have spread is a product state too, and the overlap of two is exponentially small |
| Spare memory | Part of a job's need | It would keep other jobs out |
| | Granted from what is free, and given back after a commit | Chosen. The other job waits for one step |

## Wrong guesses

- We took the adjoint's passes, reversed, for a valid forward sweep. The forward kernel needs groups of four registers where the adjoint has three, and the norm came out as 38. The steps are now grouped anew.
- A drop pass followed the forward sweep's next layout, so the remap came before it. Small UCCSD then sent 2.1 vectors for 1.2.
- We expected direct passes to gain little, since their copies and journals would not fit. Leaving the proven zeros out of both halved the memory.

## Left

- With no spare memory every mark takes a journey, and so does each direct pass: `uccsd-mp2-40` is then 21 times slower than without marks. The run says so, and `resume --replan` ends it. Journeys that start from a kept copy would help where there is room for a few.
