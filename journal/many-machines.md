# A leader of thousands of machines

## Problem

A coordinator on saturated cores once evicted 39 sound machines of 282. At 4,000 machines the leader's loop was projected to overflow, and in
`benchmarks.coordination.machines` it did: the launch and first step took 99% of a core. On crowded cores that leader lost 131 sound stand-ins.

## What was quadratic

| Where | Now |
| --- | --- |
| Each heartbeat had two bytes about every machine, and the search for slow ones sorted a square table | A machine tells of 32 links drawn at random, and of the 32 peers that it heard last |
| Each arrival sorted all machines, and each departure searched them | They are sorted when read |
| Each silent machine searched all others for evidence, each second | One search serves all for a quarter of a heartbeat |
| Every machine told a new leader the whole roster | The first 16 do |
| Checking stored files searched all owners for each node | One pass |

The timeout of stalls and links, a second for 12 machines, now ends at two minutes. We have no measurement that would justify less.

## The constant mattered more

We guessed that this would be enough. It was not: a message through asyncio and TLS costs about 50 µs, and each machine had three a second.
These are 4,000 stand-ins, with etcd and steps of 3 s, on an otherwise idle EPYC with three benchmarks side by side.

| Leader | Idle, of a core | Training | Commit, s: median | 99% | MiB |
| --- | --- | --- | --- | --- | --- |
| Before, two runs | 67 to 77% | not reached in 95 s | | | 1,260 |
| Linear; no timer for each message; the ledger's position as keep-alive; speeds in arrays. Four runs of 10 steps | 44 to 53% | 59 to 74% | 0.77 to 1.10 | 1.18 to 1.54 | 410 |
| And messages gather for 10 ms; above 1,500 machines both ends send every second heartbeat. Three runs of 20 to 30 steps | 21 to 22% | 40 to 44% | 0.68 to 0.79 | 1.00 to 1.11 | 410 |

Two more runs of the second row did not finish on a disturbed host. The last two changes were not timed apart. The goal of 99% within a second is just missed.
With the last row, a silent tenth cost 13 s and one retry with no other eviction, and a killed leader 7 s and no retry.

A tree that aggregates heartbeats was not built. A dead inner machine would silence sound ones. Halving finds a dead machine as soon, since silence counts from its last
heartbeat, but a slow one may take twice as long to name. A handshake costs about 5 ms, so 4,000 machines need 25 s to join a coordinator that has just started.

## Starvation

Three things turned a slow coordinator into lost machines. It judged heartbeats by when it read them. Agents hung up on it, and first called it anew each second.
And it took away the turn of a handshake for which it had itself been too slow. The kernel knows when data and acknowledgements last came, so both ends now ask it,
and a turn is counted in waits. Longer timeouts would have slowed every real loss. The price: behind a TCP proxy, an agent waits two minutes before it redials a silent coordinator.

## Status

A new leader took 8.3 s to read 108 runs before it answered. It now waits for at most 16 reads, and counts the rest. An index of runs in the lease would have grown the entry that is written every second.
