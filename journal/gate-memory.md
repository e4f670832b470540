# Moving tiles, and keeping blocks in registers

All figures are from a Zen 5 machine with 32 vCPUs that other work kept busy. Each is the least of
several alternating runs. Differences under 10% mean little.

## Neighbouring tiles belong on one core

Passes without any steps took 5.8 ms for 256 MiB, twice what the memory allows. A small C program
([tile_traffic.c](gate-memory/tile_traffic.c)) showed why. On 8 threads, in ms a pass:

| Tile's bits | One tile a ticket | 4 | 16 | 1, streaming stores | 16, streaming stores | 16, next tile and writes prefetched |
| --- | --- | --- | --- | --- | --- | --- |
| 0-14, contiguous | 5.2 | 5.1 | 5.4 | 5.9 | 6.0 | 4.5 |
| 0-5 and 16-24 | 13.3 | 9.1 | 6.7 | 8.4 | 6.4 | 5.5 |
| 0-5 and scattered | 14.1 | 9.0 | 6.2 | 8.5 | 6.5 | 5.8 |

Our first reading was that streaming stores were the cure. They only hid the fault, which we take to
be the hardware prefetcher reading on into lines of the tile that another core is writing. So each
thread now owns a run of tiles, and steals only when that is done. Streaming stores then gain nothing.

Prefetching the next tile during the arithmetic ([code](gate-memory/look_ahead.py)) gained up to 10%
on 4 threads, but lost as much on 32, and when the state fitted in cache. It went. Without the prefetch inside the copy
itself, `scramble-24` is 20% slower. Prefetching for ownership changed nothing.

## Tile size

Forward + adjoint in ms, on 32 threads:

| Doubles in a tile, forward and adjoint | `ladder-24` | `scramble-24` |
| --- | --- | --- |
| 2^15 and 2^14 | 69 + 228 | 255 + 538 |
| 2^16 and 2^15 | 76 + 189 | 233 + 491 |
| 2^17 and 2^16 | 81 + 238 | 267 + 517 |

At 16 qubits 8 tiles beat 16 or 32, and at 20 qubits 2^13 to 2^15 were alike.

## Copies

The first copy went a vector at a time, and lane by lane when the lanes changed
([code](gate-memory/copies_by_lane.py)). That was meant to be rare, but 29 of 31 passes of `ladder-24`
needed it, and it fetched each line of scratch 8 times. Blocks of 8 vectors, with two permutes and
three blends each, take 0.57 ms a pass at 20 qubits instead of 1.1; part of that gain is from naming the
permute instruction, which LLVM had not found by itself. They turned out to be bound by
address arithmetic, not by cache: moving that into the table gained another quarter.

## Registers

One core runs `ladder-16` forward in 2.9 ms and back in 6.9 ms. The FMA peak allows 1.4 and 4.3.
Copies and recasts are a fifth of that. Straight-line C for a group was about 15% faster than our
switch over the 120 rotations. LLVM's output has twice the register moves that it needs, and merges
the cases' tails, but inline assembly that avoided both gained under 4%, so it went.

Alternating with the C prototype on one busy core, `ladder-20` took 55 + 133 ms against its 58 + 165.

| AVX2 on the same core | Forward | Adjoint |
| --- | --- | --- |
| 16 half vectors in a block, spilled; permutes through the stack | 14.8 ms | 47.1 ms |
| 8 half vectors; psi first, kept for lam; lanes loaded one by one (chosen) | 7.0 ms | 17.7 ms |
