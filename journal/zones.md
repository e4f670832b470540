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
