# Slow pairs, and links that grow with the cores

## Problem

On separate machines `su2-linear` took 1.5 to 1.7 times its wire time. One guess was a few slow paths, since most of its bytes go in remaps with few peers.
Also, no rank served more than 16 links, each with one thread, whatever its cores.

We could not confirm the guess for those machines, but we confirmed the mechanism. On 16 namespaces at 100 Mbit/s we capped each flow of a tenth of the pairs at 7 Mbit/s.
A step of `su2-linear-24` took 66.6 s, and 15.8 s without the caps (one run each, on a busy machine). The slow pair's bytes alone do not explain that. Its jobs also hold a rank's threads, and the quick pairs queue behind them.

## Options

| Option | Result |
| --- | --- |
| More flows for everybody | Not tried again. On a network that drops packets, 16 links [had cost 13 to 25%](busy-wire.md) against 6 |
| Let the trials find more flows | They time only pieces of 16 MiB, and none under a limit in flight. So they never run where links are slow |
| Each pair agrees in its chunks' headers | Needs no collective, but changes the compiled loop. A wish could still apply only from the next step, since later pieces are already queued |
| A collective in the worker's step | A successor would replay it, and a saved position's log would hold it |
| A survey inside the step's first exchange | Built. Exchanges are never replayed, and the trials already meet there |

A slow pair gets four times the flows, and a queue and threads of its own. Each queue has an order that both ends share, so the earliest unfinished job still runs at both, and nothing can deadlock.
The capped step then took 16.1 s, and 15.6 without caps (one run each). Those two runs also had home as a stop, which sends 7% less. We did not time the flows and the separate threads apart.
[Three runs in turn with 0.4.1](speed-over-0.4.1.md#before-the-grid-limited-links), at twice the rates, gave 8.3 s for 34.0. That is 1.54 times the wire's time, where uncapped steps at 100 Mbit/s took 1.27.
A job learns this in its first step, and again in each epoch.

## The threshold

We expected a slow flow to stand out. It hardly does while the link is busy: a sound flow then has its share, about 12 Mbit/s, against the cap of 7. It stands out once it stalls the others, which is when it matters.

We first named pairs below half of the upper quartile. At a load over 300 on 32 cores, about one sound pair in fifty fell below that, and under one in a hundred below 0.46. The threshold is now 0.4.
In three runs each during which that load began, uncapped steps took 19.9 s with surveys at one half, and 16.4 without. That may be the load or the false alarms, and we did not settle it. With 0.4, uncapped `lucj-28` and `ladder-24` sent 0.4.1's bytes, and took 1 and 2% longer than it.
At that load a capped `uccsd-28` took 19.3 s for 15.0, and its slowest pairs were at 0.35 to 0.49. So the survey would miss most of such a moderate loss.

## Links and cores

The bound is now two links a thread, as a power of two from 16 to 64. The smallest rank decides, and the trials climb towards it only while that gains.

Two ranks of 16 threads over loopback, on 32 quiet vCPUs of an EPYC with OpenSSL 3.0. GB/s each way, three runs in turn:

| | 16 links at most | 32 |
| --- | --- | --- |
| No cap | 6.7 to 7.0 | 6.5 to 7.3 |
| Flows capped at 5 Gbit/s | 6.4 to 7.0 | 6.2 to 6.7 |
| At 2 Gbit/s | 4.2 | 5.1 to 6.2 |
| At 5 Gbit/s, not encrypted | 6.6 to 7.2 | 7.1 to 7.6 |
| Plain sockets with the cipher | 6.6 to 8.0 | 9.1 to 10.3 |

So more links help only where the cap binds. We reach 90% of 16 plain flows, but 67% of 32, and miss 10 GB/s. A gigabyte takes us 2.0 core-seconds, so 16 cores could give 8 at most. Plain sockets take about 1.7 on these cores.
The cipher is only a tenth of that.

## Where the processor time goes

A profile of one link on a busy Xeon, in percent of a remap's time:

| OpenSSL | Core-seconds a GB | Cipher | Kernel | Gathering rows | Scattering them | The packer, and the rest |
| --- | --- | --- | --- | --- | --- | --- |
| 3.0 | 1.36 | 46 | 24 | 8 | 6 | 16 |
| 3.6 | 0.97 | 22 | 34 | 11 | 9 | 24 |

So we expected the newer cipher to settle it. On the EPYC's 32 busy vCPUs it gained 4%, and we take the caches to be the limit there: each link has two buffers, two sockets' pages, and the rows that await their answer.
Everything that shrank those helped. Medians of three runs, each of five remaps, with OpenSSL 3.0 and no cap:

| Links | Lead | Other change | GB/s each way | Core-seconds a GB |
| --- | --- | --- | --- | --- |
| 16 | 400 KiB and the smoothed round trip | | 6.9 | 1.86 |
| 32 | The same | | 7.2 | 1.90 |
| 32 | 400 KiB | | 7.6 | 1.77 |
| 16 | One chunk | | 6.5 | 1.80 |
| 32 | One chunk | | 7.8 | 1.63 |
| 32 | One chunk | `memcpy` for long runs | 8.1 | 1.61 |
| 32 | One chunk | Chunks of 128 KiB | 8.3 | 1.53 |
| 32 | One chunk | Rows that arrive bypass the cache (chosen) | 8.6 | 1.56 |
| 16 | 400 KiB | The same stores | 7.2 | 1.83 |
| 32 plain flows | | | 9.2 | |

Links *in step*, with a lead of one chunk, need a second link on each core to fill their waits. We first chose them by that rule, and timed it against the code before.
The host was busy in two of three pairs of runs, so the quiet pair comes first, and the ranges follow.

| Cap on a flow | Before | In step | 32 plain flows |
| --- | --- | --- | --- |
| None | 6.9 (6.4 to 6.9) | 8.8 (6.8 to 8.8) | 10.3 (7.3 to 10.4) |
| 5 Gbit/s | 6.9 (5.6 to 6.9) | 8.0 (6.8 to 8.0) | 9.0 (5.4 to 9.1) |
| 2 Gbit/s | 6.9 (4.2 to 6.9) | 5.9 (5.3 to 5.9) | |

That is 85 and 88% of plain flows in the quiet pair, but only 75 to 80% in the medians. It misses 10 GB/s, which plain flows miss too under the cap. Smaller chunks added nothing that showed here.
The last row refuted the rule: a capped flow in step idles while its thread works. The cores' share did not tell the cases apart (76 and 89%).
So links in step are now one more size for the trial of links, tried where ranks are quick and sending takes half of the cores. That choice was tested, but not timed again on quiet cores.

| Not built | Why |
| --- | --- |
| Packing fused with the gather and the scatter | Warm, the four passes take 10.5 ns a row, of 87 in all. We estimate a gain of 3 |
| Prefetching the next chunk under the cipher | It needs a call of OpenSSL for each KiB |
| Our own AES-GCM with vector instructions | A newer OpenSSL has it, and `cluster probe` names an old one |
| Stores past the cache for sectors | Their runs are not aligned, and 64 links never crowd the large machines that hold them |

    python -m benchmarks.limited_links WORKLOAD --machines 16 --mbit 100 --slow-pairs 0.1 --flow-mbit 7
    python -m benchmarks.remap_loopback --shard-bits 29 --threads 16 --flow-gbit 5
    python -m benchmarks.plain_sockets --flows 32

## The probe's rounds with three peers

`cluster probe` times up to four groupings of four machines, as remaps of two bits would have them. Each runs twice with a survey between, since steps give slow pairs more flows.
On 8 namespaces at 50 Mbit/s it found 47.5 Mbit/s and a slowdown of 1.0. With each flow of a tenth of the pairs capped at 2 Mbit/s, it first found 12.9 and again 1.0: the all-to-all itself had waited for pairs that steps would have helped.
Now that round is timed again if a survey finds slow pairs, which gave 44.2 and 1.6. Each is one run, on overloaded cores, and no forecast was compared with steps.
The forecast slows a remap with three peers by the measured ratio, and one with 15 or with all not at all. The line between them is a guess.
A job's own probe of a few seconds leaves these rounds out, so they never steer a placement.

## Not built

A rank's memory is still interleaved over its NUMA nodes: our machines have one, so nothing could be measured.
