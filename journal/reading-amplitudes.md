# Reading millions of amplitudes

## The problem

`ci_matrix` of UCCSD for H14 (28 qubits, 11.8 million real amplitudes, 94 MB) took 15.4 to 17.6 s on one rank of 8 threads,
where the circuit took 0.2 s and a gradient 1.1 s. The client sent every index, in three pieces, and the circuit ran for each. Every rank
sorted the indices in NumPy to find them in the sector. An all-reduce gave complex values to all ranks, and the reply repeated the indices: 32 bytes on the wire for each 8 that were wanted.

## The roofline

An answer goes from rank 0 through the job server, the agent and the coordinator to the client. Each is a Python process that decodes and
encodes it, and two of the four hops are TLS. They work one after another, and together take 9 to 14 ns a byte here. For 94 MB
that is at least 0.85 s, beside the circuit's 0.1 to 0.2 s. So the limit of this path is about a gradient, and far above a copy in memory.

## What each change gained

Seconds for a Givens fabric of the same size, on 8 reserved cores. Single runs.

| Step | 1 rank | 8 ranks |
| --- | --- | --- |
| A query of rows times columns, a kernel that finds indices, real numbers, and the state kept between pieces of 2^22 | 2.4 | 4.5 |
| Pieces of 2^20 | 1.64 | 2.9 |
| Pieces of 2^18, not kept | 1.66 | 3.7 |
| A tree of buffer exchanges to rank 0 instead of the all-reduce, and a bitmap of the non-zero values | 1.36 | 1.77 |
| Memory views instead of two copies in the codec and the frames, not kept | 1.35 | 1.42 |

The four parts of the first step went in together, so their own shares are not known. Large pieces are slow because every process on the way
maps fresh memory for them. Small ones are slow because each checks the digest of the whole state, so a matrix is cut into about 32.
The all-reduce copies its bytes several times a round, and took most of the time on 8 ranks.

I expected the copies in the codec to matter. On one rank they did not, and the difference on 8 ranks was partly in the ranks' own time, which that
change does not touch. So it was taken back.

The bitmap gains nothing on this dense matrix. It leaves out seven eighths of a CI matrix of one irrep in D2h, and over nine tenths of PennyLane's `state` of a circuit that conserves electrons.

Against release 0.2.0, for the UCCSD state, on 8 reserved cores while the machine's other cores were heavily loaded:

| Ranks | Release 0.2.0 | Now | A gradient, now |
| --- | --- | --- | --- |
| 1 | 32.6 and 22.9 | 3.4, 2.5 and 2.9 | 1.3 |
| 8 | 32.1 | 3.2, 2.9 and 3.7 | 1.7 |

## Keeping the state between pieces

`Prepare.start_pass` could have skipped the circuit, but then a rank that was replaced, or another client's request on the same plan, would
leave another state in memory. So `reads_on` only *allows* the ranks to skip it, and they do so if their last request read a block at the same parameters.
It is never set for a call's first piece, so repeated calls are not served from memory.

## Not done

Several pieces in flight would overlap the hops, and might gain a factor of two or three. A private cluster takes one request of a plan at a time, so that needs a change of the protocol.
`simulate(amplitudes=)` still sends its indices and builds a dictionary, which for a million of them is most of its time.
