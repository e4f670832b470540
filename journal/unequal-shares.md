# Shares by cores and memory

**Problem.** Every rank held the same share. Steps waited for the smallest machine, and a state that fitted in sum was refused.
Where memory was a little short, the most even placement was taken at any price: 89 vectors for `uccsd-38` on 24 ranks. The quickest that fits sends 17, down to 91% of the usual memory.
Below that every basis must borrow, and it sends 85.

| Where weights enter | Verdict |
| --- | --- |
| More slots on larger machines | Users must know to ask, and it changes the rank count |
| A demand that names cores | A job would wait for large machines while small ones are free |
| Memory in the demand. Cores afterwards, for the machines that were granted | Chosen. It costs a second placement |

Weights only propose. The forecast chooses between them and even shares, since a larger share also sends more. The probe therefore times the largest machines' links by themselves.

| Half of the machines have 2 cores, and half 1. Ideal: 1.5 | Plan for the rank count | Plan for 1.5 times as many, as without `--ranks` |
| --- | --- | --- |
| `uccsd-38` on 32, forecast | 1.39 | |
| `uccsd-32` on 8, forecast | 1.31 | |
| `ladder-28` on 8, forecast | 1.01 | 1.24 |
| `uccsd-30` on 8, measured twice on an EPYC | 1.32, 1.05 | 1.25, 0.92 |

The measured runs miss the goal of 1.36. Their steps on equal machines took 4.67 and 3.37 s, so they are noisy. The finer plan was worse in both, so only full vectors get one.
Those gain nothing otherwise, because a shard that is cut travels at every pass.

Five more runs of `uccsd-30` on 8, at `b9a94008` on a quiet EPYC with 32 vCPUs, all missed too. The last three also gave every machine two cores, to see what threads can gain at all.
They are medians of four steps, and the first two of three. Energies agreed.

| Seconds on equal machines | Gain with half of them doubled | With `--ranks all` | With all doubled. Ideal: 2 |
| --- | --- | --- | --- |
| 3.37 | 0.85 | 0.91 | |
| 3.41 | 1.14 | 1.11 | |
| 4.66 | 1.18 | | 1.64 |
| 3.52 | 0.90 | | 1.20 |
| 4.65 | 1.28 | | 1.58 |

Equal machines took either about 3.4 or 4.7 s, and mixed ones 3.0 to 4.0. The host hides which vCPUs share a core, which may explain that. Exchange and waiting were 35 to 45% of a step.
So the gain is not shown, and twice the mixed machines were slower. A sixth run and one of `ladder-26` passed their limits of time.

## A sector on one rank fewer

Nineteen orbitals were forecast to take 1.202 times as long on 15 ranks as on 16. Only the smallest shard was cut, and its larger half made one rank 9% fuller than any before.

| Change | 15 ranks over 16 |
| --- | --- |
| Cut all shards below a due share, and deal their halves | 1.217: the adjoint began with a remap of every cut shard |
| The tour's last stop leaves a row unturned that the adjoint does not need | 1.204: the placement still took another row that was just as good |
| And of equally good rows, the placement keeps the one that is global | 1.166 with one shard cut. But the estimate then chose an even deal of all halves, at 1.302 |
| All three, and a cut that is as even replaces that deal | 1.091, with 9.7 GiB for 10.5 |

A deal that parts the halves of every shard has no bit that lies inside all ranks, so no remap can be sliced. The estimate does not see that.
Over five other plans on 9 rank counts each, forecasts fell by up to 12%. Three rose: by 2% twice, and by 5% on 24 of 32 ranks, where the fullest rank then holds 9% less.

## Half storage

Its density passes filled a shard, so no plan could be cut. Smaller blocks cost up to 20% on the planned ranks (`uccsd-32` on 16). Their results do not depend on the blocks,
so a plan now stores both sets. Planned for 64, `uccsd-38` is forecast at 17 s on 48 ranks instead of about 21, and can use 128.

## Not built

Borrowing only among the shards that differ in a turned row would send about 60 vectors in place of 105 on four times the planned ranks. That is still slower than twice the ranks.
