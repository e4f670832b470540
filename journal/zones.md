# Zones

**The problem.** Ranks were numbered by their machines' names. With 200 Mbit/s inside two zones and 20 between them, a job that fitted one zone took 2.69 s a step instead of 0.22. On all eight machines it took 5.1 s instead of 2.7, and a sound machine was set aside for its link.

| Option | Verdict |
| --- | --- |
| Find the zones by measuring pairs | Not built. Clouds charge for links that are as quick as any, and every cloud tells a machine its zone |
| Count each bit's traffic, and seat the machines so that the quietest bit divides the zones | Not built. A placement that ignores zones swaps nearly all global bits at each remap, so none is quiet |
| Number the ranks zone by zone, and place the plan as if a zone were one machine | Chosen. The placement already keeps the bits outside a machine for as long as it can, and counts only what leaves one |

The price is that bytes between machines of one zone count for nothing in that choice. Unequal zones, and machines with unequal shares, get only the numbering.

An audit turned the ring of machines by one seat, which would have put a border between zones at the lowest bit for the next hundred steps. Each zone's machines now turn by themselves.

A job without `--ranks` stays in the largest zone if it fits, though more machines might be quicker. The leader knows no price or rate for the links between zones, and says that `--ranks all` takes them.

## Measured

Eight network namespaces, whose names mixed the two zones, trained 20 qubits. Each figure is from one run, and the new ones are from cores that other work kept very busy.

| Ranks | Before | Before, with names in the zones' order | With `--zone` | Between the zones |
| --- | --- | --- | --- | --- |
| 4 | 2.69 s | 0.22 s | 0.38 s | Nothing |
| 8 | 5.1 s | 2.7 s | 3.25 s | About 11.6 MiB of 21.4, where `plan` says 12.3 |

All of that gain is from the numbering. This circuit needs every qubit in each layer, and placing it for zones left an all-to-all's share of the bytes between them. No quicker placement was sought by hand.

An independent check (by a model) timed both orders within three minutes, on five shared cores. With `--zone` and mixed names, 4 and 8 ranks took 0.27 and 3.43 s. With machines grouped by hand they took 0.24 and 3.44 s, so the ratios are 1.13 and 1.00.
The slow link alone needs 2.5 s for the bytes of 8 ranks.

## Coming back

That check found that a job which had taken a spare of another zone [never came back](bugs/job-stayed-across-zones.md). With spot machines that is soon every job.

| Four ranks, s a step | In one zone | After a withdrawal | After a replacement has joined |
| --- | --- | --- | --- |
| Before | 0.32 | 3.33 | 3.97 |
| Now | 0.30 | 3.35 | 0.26 |

The job starts again between two steps, as it does for more ranks. A handover would save that launch, but cannot move a whole job to another zone.
The allocation may have reasons to keep it where it is, so it is tried once for each set of machines.
