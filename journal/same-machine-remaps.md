# Remaps between ranks of one machine

## Problem

A `scramble-30` step on 256 ranks remaps a vector 100 times, beside about 200 trips through memory
for its gates. The step may take only 1.5 times as long as on one rank, so a remap must cost about
one trip. A *trip* here is the time to swap the two halves of every shard in place: 17.6 ms for 2 GiB
and 67 ms for 8 GiB, on 32 vCPUs of Zen 5. A rank's resident memory may exceed its vectors by 64 MiB.

## First guess: private vectors, cache-sized shared buffers

Shared memory gets no huge pages by default, and a peer's pages count as resident once touched. So we
kept vectors private and expected chunks to pass from cache to cache for almost nothing. They do not.
Trips for an all-to-all of 2 GiB among 16 ranks of 2 threads:

| Outbox | Ordinary stores | With `prefetchw` | Packed past the cache | Unpacked past it too |
| --- | --- | --- | --- | --- |
| 128 KiB | 4.6 | 4.4 | 3.6 | 3.3 |
| 512 KiB | 4.3 | 4.2 | 2.7 | 2.6 |
| 4 MiB | 3.5 | 3.8 | 3.1 | 3.1 |

With ordinary stores the *larger* buffer won. Our reading is that a line which must be taken from
another core complex's cache costs more than one from memory. Whichever way it goes, every line
leaves a core twice, so no buffer can get below 2 trips.

On 256 ranks sharing the 32 cores (8 GiB, 8 bits swapped) the size of a chunk decided:

| For each peer | Trips |
| --- | --- |
| Two chunks of 4 KiB | 5.5 |
| One of 8 KiB | 4.1 |
| One of 16 KiB | 3.6 (2.9 in a later, longer run) |
| One of 32 KiB | 3.5 |

Yielding 50 times before sleeping made it 3 to 7% slower than sleeping at once.

## Options with no buffer

[direct_swaps.py](same-machine-remaps/direct_swaps.py), 2 GiB among 32 ranks, in ms:

| Length of the blocks' runs | 2 MiB | 4 KiB | 1 KiB |
| --- | --- | --- | --- |
| `process_vm_readv` and `writev` on private vectors | 23 | 35 | 86 |
| Shared vectors, small pages (first remap) | 20 (20) | 24 (49) | 25 (82) |
| Shared vectors, `MADV_COLLAPSE` | 20 | 23 | 22 |

The system calls pay for every run, and real placements mostly swap a bit between 6 and 10, which gives
runs of 0.5 to 8 KiB. They also need the right to trace a sibling process. Small shared pages make a
rank fault in the whole state, 4 KiB at a time. The surprise was that `MADV_COLLAPSE` gives shared
memory huge pages even where `shmem_enabled` is `never`. With huge pages a rank can afford to unmap a
peer's page right after using it, which keeps the resident set small.

## Choice

Direct swaps in collapsed shared memory, and rings for the rest. With unmapping and waiting included:

| Swapped bits | Rings | Direct |
| --- | --- | --- |
| 16 ranks, 4 bits, high | 2.6 | 1.2 |
| 256 ranks, 8 bits from bit 12 or 14 | 2.9 or more | 1.3 to 1.4 |
| 256 ranks, 8 bits from bit 6 | | 2.4 |

The last row is the worst case for unmapping: each mapped page yields only 8 KiB.

The price is a second protocol, and no checksum on this path. A checksum would have covered only
registers and memory, which no pass over the state covers either.

## In a whole step

[crowded-machine.md](crowded-machine.md) continues from here.

Others used the machine during all of these.

| Work | One rank | Many | Of which exchange | Ratio |
| --- | --- | --- | --- | --- |
| `ladder-28`, 16 ranks, seconds | 4.4 | 6.1 | 0.8 | 1.37 |
| The same, 25 minutes and some changes later | 5.7 | 6.4 | 1.0 | 1.13 |
| `scramble-30`, 256 ranks, CPU seconds over 32, without first touches | 38 | 53 | 9.9 | 1.4 |

Seconds of exchange include waiting for the slowest rank. The rest of the gap is extra passes: 69 against
50 in the first row. Between plain trips on 256 ranks, remaps with the bits of real placements took 125 ms,
or 1.7 trips. `SCHED_BATCH`, which keeps a woken rank from preempting a working one, changed nothing.

## Smaller findings

- Collapsing one huge page a call took 8.8 s for 64 ranks of 32 MiB on a busy machine, probably since
  each call waits for every CPU. One call a rank took 0.2 to 0.6 s, as private memory does.
- With all three lane bits swapped a remap took 6 to 8 trips, since 8 peers each fetch every line.
  Such bits are now shuffled upwards first and back afterwards, at about 1.1 trips each way.
- A read fault maps 64 KiB around it. Each new kind of remap would add up to 20 MiB of peers' outboxes
  to a rank's resident set, so those are unmapped too, and bells live apart from the mail.
- Treating the machine's whole state as one array would let a remap and the next shuffle share a trip.
  A tile then spans up to 128 ranks' pages, so it cannot keep the bound on resident memory. Not built.
