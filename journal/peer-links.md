# Chunks and links between machines

## One primitive

Remaps, streams and collectives all come down to "swap these rows with that peer", so there is one
chunk format, one checksum and one loop for each transport. Collectives use a fixed 4 KiB opening that
carries their length. Its padding is free, since zeros are not sent.

## Zeros

Electron-conserving states are 95 to 97% zeros, scattered, so skipping whole blocks saves little. One
byte of flags for 8 doubles costs 1.6% and is one `vcompresspd`. A chunk chooses by sampling 8 rows; a
wrong guess costs only bytes. Kernels produce -0.0 freely, so it must count as zero, or half of the
zeros could travel. Integers go through the same code with all 64 bits significant, because -2^63 looks
like -0.0.

## Checksum

A library hash would be one more pass over each chunk, and rings write past the cache, so that pass
would go to memory. Two accumulators in the packing loop cost five vector operations a row. The plain
sum catches any change to one word with certainty. Products of halves keyed by position, as in XXH3,
catch reordered rows and pairs of flips that cancel. Being taken over the unpacked values, it covers
the flags too. The header has its own hash: a damaged length would otherwise leave the reader waiting
for bytes that never come.

## Slow is not dead

`TCP_USER_TIMEOUT` was the obvious way to notice a cut. It also ends a link whose reader keeps the
window closed, and a rank may be minutes behind. So a rank that has waited 7 s reads `TCP_INFO`, and
gives up only after three unanswered retransmissions or probes. Keep-alive is on only during a wait;
left on, 512 ranks would probe 130,000 idle links. One-way cuts made with nftables failed after 7.1
to 8.0 s.

That rule ended two 34-qubit attempts on 64 machines with no fault injected. It had two flaws. The 7 s
ran from the start of the wait, so after a long wait for a slow peer, three quick retransmissions
were enough. And the limit was the same for a step of a second and one of ten minutes. Now silence
counts from the last answer, and may last as long as the step had run, from 7 to 120 s. Both were real
flaws, but the next section shows that neither need have been the cause.

## A late rank drowns

With that rule a 34-qubit step on 61 healthy machines still failed: "nothing was acknowledged for
120 s". We had blamed congested tunnels, but two minutes is no congestion. The kernels' counters told
more. Of ten machines that we looked at, two had entered TCP memory pressure 4 and 6 times, and had dropped
1,810 and 2,517 packets from their receive queues. The other eight had dropped at most 2. We did not
read the counters at the far end of the failed link.

A rank that is early sends as much as the socket takes, and a receive buffer grows to 32 MiB there.
Sixty early peers can so park far more in a late rank's kernel than the 740 MiB that it allows all
sockets together. The kernel then drops packets on every link, also on the eight that the rank is
reading. The memory is held by links that it will read only after those, so this is close to a
deadlock. Each sender backs off, and sees no acknowledgement. It could only get worse with 511 peers.

| Option | Why not |
| --- | --- |
| A small fixed `SO_RCVBUF` | It ends autotuning, and 511 links times what one fast link needs is still too much |
| A barrier before each remap | Early ranks could no longer trade with each other |
| Each end waits for the other's go | A round trip for every peer, also where the whole trade is a few bytes |
| **Send an opening, and the rest once the peer's first bytes are in** | Chosen. A trade is symmetric, so those bytes are the go |

The opening is 32 MiB divided among the ranks, so small trades and small clusters wait for nothing.

## Several links to one peer

One connection moved 46 MiB/s between two of the test machines, and a remap of one bit has one peer.
A peer now gets links in proportion to its share of the trade. MiB/s that one machine sends:

| Links in flight | 1 | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| 2 machines (1, 2, 4 and 8 links to the peer) | | 46 | 93 | 83 | 83 |
| 8 machines | 45 | | 150 | 207 | 228 |

We guessed that BBR was holding one connection back, since its round trip is 1 ms when idle and 40 ms
under load. CUBIC gave the same rates (47, 226 and 211 MiB/s with 1, 8 and 16 links, against 45, 218
and 205), so the system's choice is left alone.

## Peers in flight

Plain sockets on test machines were 6 times faster with 7 peers in flight than with one among 8 nodes,
and 3 times *slower* with 16 than with 4 among 64. Congestion is made by everybody, so a rank that tunes
alone would credit itself with the others' choices. Ranks therefore add up bytes and seconds after a
large remap, and all take the same step of a hill climb. A barrier first keeps lateness out of the rate.

The first version timed every remap and averaged the rates, which was wrong twice. In 32 network
namespaces on a busy machine, two disturbed remaps (8 and 6 MiB/s, against 14) unseated the best
setting. And on 8 separate machines remaps reached only 82% and 75% of plain sockets (198 and 188 MiB/s
against 241 and 252), less inside a step. Two collectives round every remap make early ranks wait for
the latest, when they could trade with each other. Now only short trials are timed, the fastest rate
counts, and the holder gets a second try. That benchmark also used the slowest rank's clock where the
plain sockets use each node's own, so later figures are not directly comparable with these.

## Cost for each byte

One Python thread serves a peer in both directions, and the kernel's socket buffers overlap packing with
the wire. On loopback with one core a rank, the kernel took 66% of the time, packing and unpacking 21%,
and Python about 7%, so compiling the loop was not worth it. MiB sent for one CPU second, 8 ranks:

| Chunk | 64 KiB | 128 KiB | 256 KiB | 512 KiB |
| --- | --- | --- | --- | --- |
| Try, and poll when blocked | 1,020 | 1,220 | 1,290 | 1,290 |
| Poll first with `SO_RCVLOWAT`, prefetch 64 rows instead of 32 | 1,030 | 1,270 | 1,390 | 1,450 |

Against plain sockets that send one constant buffer, best setting of each, in network namespaces on a
busy machine and before that change:

| Network | Plain sockets, MiB/s | Remap |
| --- | --- | --- |
| 8 nodes of one core, unlimited | 1,027 | 832 |
| 8 nodes, 2 Gbit/s | 216 | 220 |

A later run of the first row, with both changes, gave 784 and 612: 78%, just under the goal of 80%. There
the core is the limit, and a remap must also fetch its data from memory and write it back. `MSG_MORE`
between chunks, unpacking past the cache, and packing at most two or three chunks ahead each changed the
CPU time by less than the noise of about 7%, or made it worse. None was kept.

## Overlap

We first left out overlapping a remap with arithmetic, expecting it to hide at most a fifth of a step.
[overlap.md](overlap.md) has what it gave, and why trades now queue behind each other.

## How far a link may run ahead

On four separate machines of three cores, a remap seemed to fall short of plain sockets with several connections. It already
had eight links for its three peers. MiB/s that a machine sends, as means over the machines, in three alternating runs:

| | Runs |
| --- | --- |
| Plain sockets, one connection to each peer | 113, 131, 111 |
| A lead of 400 KiB, and 2 MB for each millisecond of the round trip | 134, 139, 137 |
| A lead of 8 MiB | 151, 164, 159 |

The kernel's round trip does not count the time for which the peer's thread waits for a core, which is our guess at the cause. The short lead
saves 12% of the processor time on loopback ([encryption.md](encryption.md)), so it is now used only once a timed remap has
shown over 500 MB/s a rank. In eight namespaces at 1 Gbit/s the two leads were alike, at 100 to 105 MiB/s of a possible 114.

CUBIC in place of BBR changed nothing on those machines. Behind a 20 ms queue at 200 Mbit/s it dropped far fewer
packets, and with 512 KiB for each of 15 peers it reached 16 to 20 MiB/s of 23, where BBR reached 11 to 19. The
system's choice is still left alone, since shards of that size are not what a cluster is for.
