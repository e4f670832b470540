# Computing while a remap is on the wire

A rank used to compute or exchange, never both. Across machines the exchange takes as long as the
arithmetic or longer, so cores and network were each idle for much of a step.

## Slices

A pass treats its tiles apart, and its rounding does not depend on which axes are global. So fixing
local bits outside its tile gives a smaller shard with the same bits. The kernels needed two more
arguments, and a sweep can stop between any two passes with the tables that it has. That matters for
sector sweeps: binding them again at each cut would unpack and pack the state.

The first idea was two to four bits common to the passes on both sides of a remap. Plans have almost
none, because the planner makes consecutive tiles cover different axes. Two changes helped.

- **Each side has its own bits.** The wire starts in the order in which slices are finished before the
  remap, and ends in the order in which they are wanted after it. The cores do all of one side first in
  any case, so little is lost. A small simulation chooses when to change over. We do not know the
  network's speed there, so it assumes exchange of once and twice the sliced work.
- **Slices nest.** A pass that leaves only one of the four bits alone still runs in halves, and one half
  is hidden. So the best bits are simply those that stay free for the most passes.

The share of the predicted arithmetic that is hidden when exchange takes as long as it, and 4 times as
long (`overlap/hidden_share.py`; these are counts from plans, not timings):

| Rule | `ladder-34`, 64 ranks | `ladder-38`, 512 | `scramble-38`, 512 | `excite-38`, 512 |
| --- | --- | --- | --- | --- |
| As built | 54%, 57% | 44%, 44% | 52%, 64% | 24%, 26% |
| No nesting | 44%, 44% | 37%, 37% | 51%, 58% | 22%, 24% |
| At most 4 pieces, not 16 | 40%, 43% | 32%, 32% | 39%, 49% | 22%, 23% |
| Slicing across phases too | 55%, 58% | 43%, 44% | 53%, 65% | 24%, 27% |
| Swapped bits as slice bits too | 55%, 58% | 44%, 45% | 52%, 65% | 25%, 26% |
| Packed lanes from 7 bits, not 10 | 54%, 57% | 44%, 44% | 52%, 64% | 28%, 36% |

We expected much from the two middle extensions, and built neither. The first needs sliced digests and
checks, and the second fails because the passes next to a remap are the ones that use its bits. The last
row would change the Hamiltonian kernel's speed everywhere, and was not timed.

Dense gate sweeps hide 70 to 91%. The Hamiltonian hides under half, since its tiles take 20 to 25 bits
of 28. `excite` sends so little to each peer that most remaps go in 2 or 4 pieces.

## No barrier between pieces

The first version ran each piece as a whole trade in a background thread with a team of its own
(`overlap/background.py`). Every piece then ended with a wait for the slowest peer. With no arithmetic
beside them, `ladder-26`'s 168 pieces cost about 5 ms each at 4 Gbit/s, with no latency at all.

Now trades queue. Each courier has its own thread and goes on to the next piece when this one has no
peer left; a job waits only for the earlier job on its link. The rank's own thread starts a piece, and
does what needs cores anyway: swaps within the machine, and shuffles. That removed the thread, the
second team and its scratch. At 4 Gbit/s a step fell to 0.81 of the plain one, against 0.86 before, but
the noise is nearly that large. We chose it for the simpler code and for networks with latency, which we
could not imitate: this kernel has no `netem`.

Timing a trade for the window needs an empty wire and a barrier. So only a remap's middle piece is ever
timed, and the others keep the best size so far. A bad guess in a trial costs one piece.

## Measured

`overlap/measure.py` at 9a0ed0d: 4 ranks in network namespaces, 2 cores each, links shaped with `tbf`.
Steps with and without overlap alternate, with new parameters for each pair, and all pairs gave the same
energy and gradient bits. Seconds, as medians of 3 pairs (2 for `excite`, 1 where marked \*). Other work
ran on the machine, and the same arithmetic varied by up to 70% between runs, so compare only in a row.

| Workload | Threads | Mbit/s | Arithmetic | Exchange | Plain step | Overlapped | Gain |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ladder-26` | 1 | 3,800 | 4.4 | 5.7 | 10.1 | 6.7 | 1.51 |
| | 1 | 4,800 | 7.5 | 5.0 | 12.5 | 10.0 | 1.25 |
| | 1 | 1,100 | 7.6 | 18.1 | 25.7 | 19.9 | 1.29 |
| | 2 | 8,000 | 4.2 | 3.0 | 7.2 | 6.5 | 1.11 |
| | 2 | 1,900 | 4.0 | 10.1 | 14.2 | 11.2 | 1.26 |
| | 2 | unlimited | 4.1 | 1.7 | 5.9 | 6.3 | 0.94 |
| `scramble-26` | 1 | 12,000 | 19.0 | 12.4 | 31.4 | 24.0 | 1.31 |
| \* | 1 | 8,000 | 17.9 | 16.1 | 34.0 | 22.8 | 1.49 |
| | 1 | 3,000 | 18.5 | 39.3 | 57.7 | 46.8 | 1.23 |
| \* | 1 | 1,500 | 18.2 | 79.1 | 97.3 | 88.3 | 1.10 |
| `excite-28` | 1 | unlimited | 11.3 | 12.8 | 24.1 | 21.6 | 1.11 |
| | 1 | 2,500 | 11.8 | 17.6 | 29.5 | 24.3 | 1.21 |
| | 1 | 600 | 11.6 | 59.9 | 71.6 | 61.8 | 1.16 |

With 4 pieces the first row took 7.9 s, and with 8 it took 7.0.

**Where it loses.** With two threads on two cores and unlimited links, sending is all processor time and
there is nothing to hide. Overlap then cost 3 to 15% in four runs, the least when the machine was quietest.
System time did not grow, so it is not threads yielding while they wait; we suspect the caches that
couriers and kernels now share. It stays on, because a rank cannot know beforehand that its network is
as fast as its cores.

**Starved couriers.** We feared that spinning threads would keep couriers off two cores. They yield after
200 turns, and neither `SCHED_BATCH` for them nor pinning them changed a step by more than the noise
(6.2 and 6.1 s against 6.5). Slice bits from 10 upwards, not 6, made no difference either.

## How it is checked

A wrong dependency would show only when the wire is early or late. So one test finishes every piece at
once and another only when it is awaited, and a third follows every cell of a 38-qubit plan with no
state. Runs begun by release 0.1.0 (`ladder`, `scramble` and `excite` at 24 qubits) went on over TCP
through two deaths and a damaged chunk inside overlapped remaps, with that release's bits.

## A sector's gates, and slow links

Counting what each remap of `uccsd-38` on 31 ranks hides, at the rate where the wire takes as long as the
arithmetic, gave 1% of the arithmetic. A sector's gate kernel could run in slices, and the manual said that
it did, but its passes were declared to need every bit. The tests of overlap planned only the full vector.

| `uccsd-38` on 31 ranks, counted | Arithmetic | Hidden before | With gate passes in slices |
| --- | --- | --- | --- |
| Forward | 0.08 | 0.00 | 0.04 |
| Adjoint | 0.20 | 0.01 | 0.10 |
| Step over its floor | | 1.99 | 1.85 |

The same count shows a limit that no schedule passes. The sweeps have 28% of that step's arithmetic and 67% of its bytes,
and H psi the rest. Every amplitude of one phase depends on all of the phase before, so the floor is really the sum over the
phases of the larger of their two times. There it is 1.39 times the floor of the whole step.

The least piece, 16 MiB, takes 6 ms at 25 Gbit/s and 150 ms at 1 Gbit/s. So on slow links small shards had no
overlap at all, though they had the most to gain. Pieces now shrink with the rate that the cluster has measured.
This was not timed by itself.
