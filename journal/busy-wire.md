# Keeping the link busy once H psi is quick

[Rotated bases](rotated-bases.md) cut H psi's arithmetic to 40%, and a sharded step gained nothing: the old passes ran beside the remaps, and
the new stops did not. The target is a step within 1.15 times its *floor*, the larger of the busiest link's time and the busiest processor's.
**It is met in few cases.** [busy-links.md](busy-links.md) has the attempt before this one.

## How it was measured

`python -m benchmarks.busy_links` gives a step, its floor, the forecast after a probe, and a timeline of link and processor.
The wire time leaves out 4.6% of packet headers, so the best possible ratio is 1.05.

All figures are from 5 to 7 cores of a Xeon with a load of 45 to 140 from other work, on which the same passes varied by 60%. Namespaces shared those cores.
The processor's time is that of the busiest core. A rank can use what its neighbour idles, so separate machines would show somewhat higher ratios.
Most figures are one step. **No quiet machine with a core for each rank was timed.**

## Where the link idles

These are steps on 12 namespaces at 250 Mbit/s, with stops already sliced. Each digit stands for a hundredth of the step, and gives the tenths of it in which the busiest link sent, or its core worked.

```text
uccsd-28
link 0379778787788795886994159999965999888697953999998699959999981797998954788695778689787997989888597000
core 8884546847886887548468995555388664571776267878886555499966659769876459997847999874549335463453846998
lucj-28
link 0007999962999991059999989999349999999999379999986999999999779989785999999999950379999999995100000010
core 9999995689976557999654522114896343243433982231539788778747689822337999465688799999997469479999999997
su2-linear-24
link 2229999996999996399997898999998997039999889305988898859999999999935998999899995999999999993012103000
core 8994324348423355425433113332552434990232232597434333551243522301299932131443545223394425449999318887
adapt-28
link 0261797886269967996998300079999864008999997079997974007999997219999985699999860898799947995033360000
core 5689677567961367445344999975242799993434439964541289999353289893243547772551699944774598578999949587
uccsd-mp2-28
link 2778658677647746688678884887778579697795976968687889777879889778789877757889546788886697576798887342
core 8564685656765566557655556454553754625438265244655454565565554467364464676464645656455764666336655456
```

| Suspect | What we found |
| --- | --- |
| Stops in rotated bases | All of their time: 4.0 of 43.1 s in the forecast of `uccsd-40`, and 7.9 of 80.6 for `lucj-40` |
| The transport | With no arithmetic, an all-to-all took 1.25 times its wire time on 12 ranks, and up to 1.36 on 31 |
| Another link is the busiest in each exchange | Under 2%, but 9 to 14% for `uccsd-mp2` on 12 ranks, where a direct exchange leaves some ranks out |
| The sweeps' ends | While the state is nearly all zeros there is nothing to send. That is 13% of a step of `lucj-28` on 12 ranks |
| BBR's pacing after the peers change | Wrong. CUBIC and Reno were within 1% |
| Links' threads that wait for a core or the GIL | Wrong. Time slices of 0.1 ms and a switch interval of 0.2 ms changed nothing |

## Each change by itself

| Change | Before | After | Of what |
| --- | --- | --- | --- |
| Peers in the order of a hash of `rank ^ peer` | 1.25 | 1.09 | An all-to-all on 12 ranks with 8 links, over its wire time. With 16 links both gave 1.15. On 16 and 31 ranks the gain was within the noise |
| 6 links for 16, while the bytes in flight are limited | 1.23, 1.36 | 1.09, 1.09 | The same on 31 ranks. 16 links resent 500 packets, and 6 under 10 |
| No trials of the number of links under that limit | | | Not timed alone |
| Stops sliced by an unturned row | 43.1 | 40.9 | Forecast seconds of `uccsd-40`, of which 0.5 are from quicker kernels |
| Stops sliced by rows and by real and imaginary parts | 80.6 | 74.5 | The same for `lucj-40`, of which 1.1 |
| Stops sliced by a rank's shards | 1.31 | under 1.2 | The forecast of a 38-qubit step on 15 ranks over that on 16 |
| Spin swaps leave 7 bits to a patch, not 5 | 0.160 | 0.067 | A rank's seconds of transposing, `uccsd-28` on 12. Its tables fell from 17 to 2 MiB |
| Pieces sized by the bytes that are not zeros | | | Not timed alone. A remap that sent nothing had taken 0.07 to 0.11 s in 16 pieces |
| Direct exchanges of large shards fill their buffers | 0.68 to 0.79 | 0.55 to 0.59 | Seconds in rounds of 5 and of 38 MB, two ranks of 3 threads over loopback |
| The probe times a lossy network under the limit | +18% | +1% | The forecast's error for `uccsd-28` on 12, at two different rates, and with the next row |
| The forecast counts a direct pass's rounds once, not in each piece | 184 | 157 | Forecast seconds of `uccsd-mp2-40`. No step became quicker |

**The order of peers.** With 12 ranks, distances 12 to 15 pair only ranks 4 to 7 with 8 to 11, and in ascending order they all come last.
A tournament's order, `(rank + peer) % ranks`, gave 1.10 there too, but 1.15 to 1.18 on 16 ranks, where the hash gave 1.10.
[peer_orders.py](busy-wire/peer_orders.py) compares the three.

**Slicing a stop.** Its trips alternate between rows and columns, so only a bit that no layer turns can cut it. The planner leaves one such row for
lost ranks. A band is made in place over 8 neighbouring rows, so the slice must consist of few long ranges. The placement therefore follows the rows
through the tour's remaps, and starts with an order that has those rows highest. We considered a shuffle of rows before each stop instead, but it
would have to wait for both halves, and so undo the overlap on one side.

We had thought that enough, until a test found a step on 15 ranks 31% slower than on 16. After a loss that row is global. But it then lies inside each
rank, so whole shards are the slices. The remap swaps that bit, and its cells pair up as a spin swap's do. That also slices the stops of 12 ranks.

**What failed.**

| Attempt | Result |
| --- | --- |
| Four rounds in each slice of a direct pass ([direct_rounds.patch](busy-wire/direct_rounds.patch)) | 0.99 s for 0.99, and 3.79 for 3.84, on two parts of an adjoint sweep on 4 ranks |
| Keeping a direct pass's tables between steps | 0.99 for 0.99, and 4.00 for 3.84 |
| Two pieces of a direct run for four | 0.99 for 0.99 |
| Messages from 32 KiB, not 128, so that 31 small shards get pieces | `uccsd-28` took 7.15 s for 6.90, with a quarter more processor time and twice the lost packets |

A message costs about 0.15 ms of processor time here. The transport was not redesigned, since it now fills a link to within 4% of what the headers allow.

## Steps

Seconds, at about 0.5 Gbit/s for each core: 12 ranks on 6 cores at 250 Mbit/s, and 31 on 7 at 100. The rows of 12 ranks came before the changes to the number of links and of pieces.
ADAPT is a grown circuit of 28 qubits.

| Workload | Ranks | Step | Wire | Processor | Over the floor | `plan` |
| --- | --- | --- | --- | --- | --- | --- |
| `uccsd-28` | 12 | 8.90 | 6.86 | 5.3 | 1.30 | +1% |
| `lucj-28` | 12 | 10.33 | 7.70 | 6.7 | 1.34 | -3% |
| `su2-linear-24` | 12 | 13.23 | 10.12 | 6.4 | 1.31 | -2% |
| ADAPT | 12 | 9.98 | 6.67 | 6.1 | 1.50 | 0% |
| `uccsd-mp2-28` | 12 | 32.8 | 24.6 | 16.6 | 1.33 | +10% |
| `uccsd-28` | 31 | 7.94 | 6.03 | 4.1 | 1.32 | +16% |
| `lucj-28` | 31 | 8.77 | 6.96 | 4.7 | 1.26 | +18% |
| `su2-linear-24` | 31 | 20.8 | 18.2 | 9.4 | 1.14 | +18% |
| ADAPT | 31 | 13.5 | 9.84 | 8.5 | 1.37 | +20% |
| `uccsd-mp2-28` | 31 | 41.9 | 34.0 | 26.9 | 1.23 | +20% |

On 31 ranks the probe's slowest rank found 87% of the link's rate, and its slowest core a speed of 0.1. Round trips explain under 3% of the error. We did not refit to such noisy steps.
`su2-linear-24` on 31 ranks has a good ratio for a bad reason: with rotated bases its busiest link carries 20% more than in release 0.3.0.

With all changes, on 12 ranks. Energies agreed between the releases to all 11 printed decimals. The machine's load differed between their runs.

| Workload | Mbit/s | Steps | Wire | Processor | Over the floor | Release 0.3.0 |
| --- | --- | --- | --- | --- | --- | --- |
| `uccsd-28` | 100 | 20.05 | 17.17 | 4.7 | 1.17 | |
| | 250 | 8.52, 8.60 | 6.86 | 4.2 | 1.25 | 9.58, 9.86: 1.40 |
| | 407 | 5.80, 5.82 | 4.21 | 3.8 | 1.38 | |
| `lucj-28` | 100 | 21.24 | 19.18 | 4.2 | 1.11 | |
| | 250 | 9.03, 9.05 | 7.67 | 3.9 | 1.18 | 11.83, 11.68: 1.47 |
| | 490 | 6.24, 5.88 | 3.91 | 3.8 | 1.55 | |

Where wire and processor take equally long, the ratio is no better than before. The sweeps' ends compute with nothing to send, and H's tour sends with little to compute.
No order of work moves the one behind the other, so a step's real floor is the sum of its stretches' floors.

## With a vCPU for each rank

`python -m benchmarks.busy_links WORKLOAD... --machines N --mbit 500 --balance --probe-seconds 5` at `b9a94008`, on a quiet EPYC with 32 vCPUs and AVX2. Each row is one run of two timed steps, in seconds.
A workload's second rate is where wire and processor take equally long. ADAPT is `benchmarks.adapt_stand_in 28`, and the others had a fresh seed. Energies agreed between rates and rank counts to all 11 printed decimals.

| Workload | Ranks | Mbit/s | Steps | Wire | Processor | Over the floor | `plan` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `uccsd-28` | 12 | 500 | 3.48, 3.30 | 2.44 | 1.63 | 1.39 | +12% |
| `uccsd-28` | 12 | 750 | 2.47, 2.56 | 1.63 | 1.51 | 1.54 | +15% |
| `lucj-28` | 12 | 500 | 3.87, 3.78 | 2.80 | 2.23 | 1.37 | +8% |
| `lucj-28` | 12 | 627 | 3.40, 3.30 | 2.23 | 2.42 | 1.38 | +7% |
| ADAPT | 12 | 500 | 4.58, 4.44 | 2.63 | 2.29 | 1.71 | +14% |
| ADAPT | 12 | 575 | 4.13, 4.02 | 2.29 | 2.27 | 1.78 | +12% |
| `su2-linear-24` | 12 | 500 | 7.09, 7.14 | 4.75 | 3.73 | 1.50 | +1% |
| `su2-linear-24` | 12 | 637 | 6.14, 6.11 | 3.73 | 3.68 | 1.64 | 0% |
| `uccsd-mp2-28` | 12 | 500 | 19.03, 18.62 | 12.83 | 7.80 | 1.47 | +4% |
| `uccsd-mp2-28` | 12 | 822 | 12.98, 12.70 | 7.80 | 7.98 | 1.61 | +16% |
| `uccsd-28` | 31 | 500 | 1.68, 1.83 | 0.97 | 0.71 | 1.81 | +1% |
| `uccsd-28` | 31 | 683 | 1.67, 1.69 | 0.71 | 0.71 | 2.36 | 0% |
| `lucj-28` | 31 | 500 | 1.82, 1.89 | 1.19 | 1.12 | 1.56 | +6% |
| `lucj-28` | 31 | 528 | 1.81, 1.72 | 1.13 | 1.20 | 1.48 | +6% |
| ADAPT | 31 | 500 | 2.26, 2.17 | 1.18 | 1.15 | 1.87 | +19% |
| ADAPT | 31 | 517 | 2.05, 2.03 | 1.15 | 1.08 | 1.78 | +27% |
| `su2-linear-24` | 31 | 500 | 3.73, 3.78 | 2.79 | 1.88 | 1.34 | +1% |
| `su2-linear-24` | 31 | 745 | 3.77, 3.87 | 1.88 | 1.77 | 2.04 | -19% |
| `uccsd-mp2-28` | 31 | 500 | 8.63, 8.61 | 6.51 | 4.25 | 1.32 | +23% |
| `uccsd-mp2-28` | 31 | 765 | 9.03, 8.61 | 4.26 | 4.35 | 2.03 | -7% |

No row reaches the goal of 1.15, and `plan` is within 10% in 11 of 20. The ratios are worse than those above, which shared cores and so were lower bounds.
On 31 ranks a quicker link shortened no step by more than 8%, even at 1.5 times the rate. Something else limits those steps, perhaps the one host's switch or the cost of small messages. We did not find out which.

## Projections

By `plan`, for 40 qubits on 32 machines of 64 vCPUs and 30 Gbit/s. ADAPT is `benchmarks/adapt_stand_in.py`, whose gain is from [its order](adapt-insertion.md).

| Steps an hour | Release 0.3.0 | Now | If the link never idled | Target |
| --- | --- | --- | --- | --- |
| `uccsd` | 83 | 89 | 98 | 100 |
| ADAPT | 28 | 81 | 90 | 60 |
| `lucj` | 45 | 49 | 56 | 55 |
| `uccsd-mp2` | 19 | 24 | 27 | 45 |

The third column is the busiest link's bytes at 90% of its rate. Most of the last row's gain is the mended forecast.

## What is left

Overlap alone cannot reach three of those targets. In order of the forecast gain:

1. **Apply the rows' own terms where the adjoint has those orbitals as columns.** They commute with the other spin's last rotations, and add exactly nothing to those angles'
   derivatives. So the adjoint can undo those rotations, make its spin swap, and only then add the own terms to lam. No panels are borrowed: 5.3 s less for `uccsd-40` (103 an hour)
   and 10.5 for `lucj-40` (57). It needs two more phases, with lam's checks between them, and changes the rounding.
2. **Send less for `uccsd-mp2`.** The adjoint has 60% of its bytes. A kept copy of psi at each exchange would halve those, but also changes the rounding.
3. **Hide the other half of each stop** (1.7 s of `uccsd-40`). The middle stop could give one half to each remap, if a pipeline could begin before the last has ended.
   That takes a bit that both remaps keep, and a point at which ranks can still pause. The first stop's column blocks could be a pass of their own, which any high row slices.
4. **Slice every pass by shards** where ranks hold several. On small shards many gate passes leave no bit free, and shards cost no lanes.
5. **Choose the shards of a small state by time.** `uccsd-28` on 12 ranks is forecast at 5.9 s in 16 shards and 8.1 in 32, but the limit of 1.4 on the fullest rank's memory rules 16 out.
   The gain is 11% at 30 qubits, 7% at 32 and none at 38.

## Later changes

The first item became [late terms](late-terms.md), and chunks are now [narrowed](narrowing.md). Three changes to the order of work followed. They are tested for their bits, but
**their gain was not measured**: our cores were too busy, and the steps above were not timed again. These are forecast seconds at 40 qubits, each with the rows above it.

| Change | `uccsd` | `lucj` | `uccsd-mp2` |
| --- | --- | --- | --- |
| None | 40.4 | 73.8 | 149.7 |
| Late terms | 35.3 | 63.7 | 144.4 |
| Narrowing, as 7.5% of the wire time | 33.0 | 59.6 | 134.3 |
| The first two changes below | 32.1 | 55.2 | 132.6 |

- **Work is divided as the bytes are.** Half of a stage had been put beside a spin swap of zeros. A spin swap also starts and ends with smaller pieces.
- **Work bridges two remaps.** One half ends the first pipeline, and the other begins the second. We had thought that pipelines must overlap for this. They need not, and ranks can pause between the halves.
  Moving the columns' own terms to the middle stop would save a further 0.45 s of either step. That is not done.
- **Two slices of a direct exchange take turns.** A trace of `uccsd-mp2-28` on 4 namespaces had direct exchanges at 1.73 times their wire time and remaps at 1.32, since the link idled while rounds were packed and rotated.
  Alternating steps with and without the change showed no gain (0.29 to 0.41 s against 0.28 to 0.30), on cores so busy that the processor was the floor.
