# Keeping limited links busy

On limited links a step took 1.5 to 3.7 times its busiest link's wire time, in both releases ([fewer-bytes.md](fewer-bytes.md)).
Unless a section says otherwise, figures are from 32 namespaces at 300 Mbit/s, on a machine of 32 cores with a load of 10 to 35 from other work.
The system's congestion control was BBR. A figure is one step or the range of two. The wire time leaves out about 5% of packet headers.

## Finding the causes

We logged each job's peer, bytes, start and end, read the queues' counters, and ran `busy-links/plain_sockets.py`'s all-to-all on the same links.

| Suspect | What we found |
| --- | --- |
| Another link is the busiest in each exchange | Wrong. For `uccsd-28` the maxima add up to 1.89 s, and the busiest link's total is 1.85 |
| Our loop | Wrong. Plain sockets took 1.9 times their wire time with 8 peers at once, and 2.6 with 16 |
| The benchmark | Half of it. Its 20 ms queue also stood on the sender, and dropped 5,480 packets there for 11 at the switch. Linux queues 1,000 packets on its own interface. With that, plain sockets took 1.08 with 8 peers and 1.5 to 2.2 with 16 |
| The switch drops packets | The other half. Up to 16 links, and all posted messages, each sent all they could. In the log, half the ranks end an exchange on time and the last up to 0.25 s later, as after a timeout |

The benchmark was mended for both releases alike. The switch keeps its 20 ms.

## Each change by itself

Seconds for `uccsd-28`, whose wire time is 1.86.

| Change | Old benchmark | Mended |
| --- | --- | --- |
| None | 7.2 | 3.6 |
| CUBIC (left) or Reno (right) for BBR | 3.9 | 2.9 |
| Reno, and early peers send 512 KiB in all | | 2.7 to 2.9 |
| Reno, and send buffers of 512 KiB in all | | 2.55 to 2.6 |
| Reno with both limits | | 2.4 |
| Reno, 4 links at once, and the limit on early peers | | 2.4 |
| **BBR with both limits**, 15 ms of the link | 3.5 to 4.8 | 2.5 |

With the limits the congestion control hardly matters, so the site's choice stays. Few links at once are [slow on other networks](peer-links.md).
Pacing each plain socket at its share of the link gave 1.15 to 1.4, but needs the exact rate. Clamping the receive window gained nothing.
A shaper with a short queue on the sender itself still costs about twice the wire time.

The limits need the link's rate. A job with `--ranks` measured it only from 1 GiB, so none of these jobs knew it, and their remaps also went whole.
The threshold is now 64 MiB. Small pieces without the limits are harmful: `ladder-24` took 7.2 to 8.9 s, and with them 3.4.

## When to limit

| Option | Result |
| --- | --- |
| Always below 4 Gbit/s | On 8 separate machines, whose tunnels have long queues, remaps of 256 MiB fell from 151 to 167 MiB/s to 124 to 144 |
| Each rank, once it has lost packets | Only 20 of 32 ranks saw enough losses. The others filled the queues, and `ladder-24` took 4.6 to 5.7 s. The tunnels set it off too |
| **All ranks, if the probe lost over 0.3%** | The probe lost 2.3% here, and 1.3% with CUBIC. Remaps in the tunnels lost under 0.2%, and 31 such machines stayed without a limit |

The probe lifts the limit while it measures, or the next one would see no losses. No real switch has been tried.

## Against release 0.2.0

`busy-links/families.py` on 32 quiet vCPUs, with fresh workloads. The releases took turns, and each run timed its second step. Energies agreed to 1e-13.

| Workload | Old | Its wire time | New | Its wire time |
| --- | --- | --- | --- | --- |
| `ladder-24` | 11.1, 16.3, 11.7 | 3.9 | 3.69, 3.67, 3.71 | 2.8 |
| `su2-linear-24` | 8.0, 6.9, 6.9 | 4.6 | 4.28, 4.20, 4.14 | 3.1 |
| `su2-circular-24` | 64, 61, 49 | 22.1 | 12.5, 12.5, 12.6 | 10.9 |
| `scramble-24` | 61, 54, 68 | 23.5 | 19.0, 19.0, 19.1 | 16.7 |
| `uccsd-28` | 10.4, 10.9, 12.0 | 5.1 | 2.72, 2.68, 2.64 | 1.9 |
| `uccsd-nature-28` | 8.7, 9.2, 8.9 | 4.9 | 4.43, 4.50, 4.42 | 3.2 |
| `uccsd-mp2-28` | 64, 67, 62 | 23.1 | 17.1, 16.2, 16.1 | 11.7 |
| `lucj-28` | 19.6, 27.5, 20.1 | 6.4 | 3.44, 3.47, 4.57 | 2.3 |

Medians gain 3.3 in the geometric mean, and the best old step over the worst new one 3.0. Fewer bytes account for 1.84.
The rest is mostly the limit, and would not appear on a network that loses nothing.

## What is still missed

**Where wire time equals processor time** (target 1.25), on 8 cores set aside. `ladder-26` took 11.1 to 11.2 s, for 7.7 on the wire and 8.1 on the
processor: 1.37. `uccsd-30` took 11.1 to 11.2, for 7.3 and 7.3: 1.53. The link idles between remaps, and most during H psi.
By the table of costs, 1.8 s of that sector's H psi runs in passes that need every bit, while its remaps take 1.3 s and hide 0.02.
We first guessed that those kernels cannot be sliced. They can, but at 30 qubits their lanes take every bit that a tile leaves. CUBIC made such steps about 4% quicker, which is near the noise.

**`uccsd-38` on 31 separate machines** (target 350 s) took 421, 414 and 427 s, with 201 to 225 in exchange and 140 to 153 in H psi. We had hoped that 428 was a first step's price.
Plain sockets moved about 110 MiB/s before and 135 after, at which its bytes take 195 to 240 s. The one machine sampled was 80% busy, tunnel included, which alone is 336 s.

**Two ranks over TCP** (target 1.3). On a separate machine of 8 cores, `ladder-30` took 60.2, 60.0, 66.8 and 61.7 s on one rank, and 79.6, 84.6, 90.9 and 87.2 on two: 1.41.
For `ladder-28`, the cipher has 7% of the samples, the kernel about 9% without first touches, and Python 3%. But much of the loss is overlap itself, when there is no wire to hide:

| `ladder-28` on two ranks, first and second steps | Seconds |
| --- | --- |
| As it is | 19.8, 20.1; 19.9, 19.1 |
| Remaps go whole | 16.3, 16.8 |
| 2 links at once, not 8 | 18.3, 17.1; 19.2, 18.6 |
| 4 links | 20.0, 17.7 |
| Slice bits from 12 upwards | 20.1, 18.9 |

One rank takes 13 to 14.5 s, so whole remaps would meet the target. We did not special-case TCP within one machine, which only tests use, and use to test overlap.
A rule from the measured speeds, for cores that cannot fill their link, would help real clusters too ([below](#overlap-on-a-quick-network)).

**`plan` at 32 qubits** counts within 1% for `ladder`, `su2-linear`, `uccsd` and `lucj` on 31 or 32 machines. For `uccsd-pennylane` it counts 8% too much on 31 and 6% on 8,
as at smaller sizes, where the state stays sparse in ways that no parity explains. The other families were not run.

## A second look at three misses

### The bytes of a state that stays sparse

We set each action's counted bytes beside those that ranks sent. In `uccsd-pennylane-30` and in Cr2 on one irrep, all agreed to 4 MB but the forward sweep's first remaps.
`plan` scaled those by a list of the reachable states, which gave up at 2^20 of them: at 32 qubits after 12 of 56 passes, when the state was still 2% full.

| Counted over measured | 28 qubits on 8 ranks | 32 on 8 | Seconds to list, at 32 |
| --- | --- | --- | --- |
| The list of states | 1.026 | 1.057 | 0.3 |
| The same, up to 2^23 | | 1.057 | 5.2 |
| Only their strings on the qubits that start filled, with any strings on the others | 1.004 | 1.002 | 0.03 |
| **The lower of the two** | 1.004 | 1.002 | 0.6 |

The strings alone nearly suffice, since these excitations come sorted by the orbitals that they empty. But in another order they soon cover everything:
over the first 14 passes of `uccsd-mp2-28` they show no zeros, where the list shows 56 to 90%. So both stay, as one function of the qubits that it looks at.
On 31 ranks the count at 32 qubits falls by 6.6%; that case was not measured again. At 28 qubits it is 1.007.
On one irrep, Cr2 gives 1.04 at 28 qubits and 1.002 at 32 on 8 ranks, and an arene 1.009 on 7.

### Overlap on a quick network

Two ranks of 4 threads ran `ladder-26` over loopback, on 8 cores set aside on a busy machine. The variants took turns within one run.

| Variant | Seconds | Samples in kernels, in Python, in Linux |
| --- | --- | --- |
| 16 pieces, for which the trials chose 16 links | 5.5, 5.6 | 9,061, 339, 1,104 |
| 4 pieces | 5.2, 5.0 | |
| 4 links; 2; 1 | 5.0, 5.3; 4.8, 5.2; 5.4, 5.2 | With 2: 9,092, 178, 881 |
| The same slices, but the passes wait while a piece is sent | 5.8, 5.2 | 8,083, 270, 960 |
| Whole remaps | 4.2, 4.1, 4.4 | 7,560, 36, 674 |

We had suspected threads that spin for a preempted one, but the extra samples are spread over the kernels' hottest addresses. Slices alone make kernels 7% slower,
and sending beside them 12% more, presumably through the caches. Starting and ending pieces costs the rest. Work is already stolen, not shared statically.
For `ladder-28`, `SCHED_BATCH` for the links' threads gained nothing. We found no way to make overlap free, and where the cores are full it has nothing to gain.

So the question is when to do without it. Two namespaces of 4 cores ran `ladder-26`, overlapped and whole in turn. The share is the processor time of timed remaps over the cores' time.

| Gbit/s | Largest share of each trial | Overlapped, s | Whole, s |
| --- | --- | --- | --- |
| 9 | 0.52, 0.57 | 4.4, 4.4, 4.8 | 5.3, 4.7, 5.0 |
| 14 | 0.86, 0.82 | 4.8, 4.2, 4.4 | 4.2, 4.3, 4.3 |
| 22 | 0.89, 0.80 | 3.9, 4.7, 4.9 | 3.9, 4.4, 4.6 |
| No limit | 0.89, 0.79 | 4.2, 4.3, 4.9 | 3.9, 3.5, 4.0 |

Remaps go whole above 0.75. Eight namespaces of one core at 1,150 Mbit/s showed at most 0.43. The share comes from the trials of the number of links, not from the cluster's probe,
since ranks on one machine never probe, and the trials follow a network that changes. All ranks add up their figures, so they choose alike.

`ladder-28` on two ranks then took 15.4, 14.4, 13.3 and 16.9 s, in turn with 15.6, 17.6, 16.4 and 15.5 overlapped. One rank took 11.3 and 11.5 s just afterwards.
The ratio of the medians falls from 1.40 to 1.31, with much noise. At a load of 80 the gain was only 3%. `ladder-30` was not timed again.

### Where wire time equals processor time

We logged every slice and job of `ladder-26` on 8 namespaces at 1,150 Mbit/s, on 8 cores set aside. A step took 11.0 s, for 7.4 on the wire and 7.9 on the processor.

| Of a rank's 10.8 s | Seconds |
| --- | --- |
| The link's bytes at its rate, with about 5% of headers | 7.75 |
| Some job is under way, but the link is not full | 1.4 |
| Passes that no slice bit survives. Thirteen in H psi take 0.59 | 0.97 |
| The first slices before each remap, and the last after it | 0.6 |

We went for the largest. The log showed one link that waited 0.3 s, as after a lost packet. The other threads soon took that link's next pieces, waited too, and nothing moved.
So we gave each link its own thread (`busy-links/own_threads.patch`). The variants took turns within one run, two steps each.

| Variant | Seconds |
| --- | --- |
| As it is | 11.2, 11.3 |
| A thread for each link | 11.5, 11.0 |
| At most 15 ms in flight, although the probe lost few packets | 10.9, 10.9 |
| Both | 11.3, 10.8 |
| Own threads, and 7 ms in flight | 10.7, 11.0 |
| Own threads, 8 links and 30 ms | 10.9, 11.0 |
| Own threads, and 4 links | 11.2, 10.8 |
| Own threads under `SCHED_BATCH` | 10.9, 11.0 |
| Own threads, and 8 pieces for 16 | 11.2, 11.2 |

Nothing gains over 3%, unchanged steps of another run took 10.8 to 11.2 s, and the target needs 11%. So none was kept, and stalls are not the main loss.
Even at the 1.08 times wire time of plain sockets, the step would take about 10 s. Slicing H psi's 0.59 s could hide only about 0.25, which is what the cores have to spare during the two remaps beside it.
Its bytes and its arithmetic lie at opposite ends of the phase, and reordering its passes would change the rounding.
