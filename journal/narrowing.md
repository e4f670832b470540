# Exponent bits that need not travel

**Problem.** Large steps wait for the wire, and for `uccsd-mp2` [no better plan was in sight](late-terms.md#the-least-bytes). Amplitudes must travel exactly, and their signs and
mantissas are noise. But neighbours have similar exponents. An ideal code for each exponent by itself would leave 87 to 90% of the bytes.

This code is now one codec of [the packer](packing.md).

## Options

Only the last was built. The others are counts.

| Code | Leaves | Verdict |
| --- | --- | --- |
| Entropy coding of the exponents | 87 to 90% | Several operations for each double, where the whole transport has about 7 ns |
| One base for a chunk, and 6 bits for each exponent | 92.2% | One zero, or one value of rounding noise, among 32,768 would spoil it |
| 11 vectors in 10, within a factor of 2³² | 91.2% | 1.2% better, but small angles spread the amplitudes widely |
| 13 vectors in 12, within 2⁵⁶ to 2⁶⁴, with a byte for each group | 92.4% | Chosen. It takes only shifts and masks within lanes, which AVX2 has |

It runs in place on the packed body, so dense and sparse chunks, remaps, panels and handovers all get it. Narrowing and widening together take 0.07 ns a byte on a busy Xeon.
The transport takes 0.9, and so saves about as much. We therefore added no switch for quick networks. Bodies under 16 KiB are left alone, since they would not save a packet.

## On states

[measure.py](narrowing/measure.py) packs the non-zeros of psi and H psi on one rank. The workloads' random angles were scaled down, since trained angles are small.

| Workload | Scale of the angles | psi | H psi | Ideal, psi |
| --- | --- | --- | --- | --- |
| `uccsd-mp2-24` | 1 to 1e-5 | 0.924 | 0.924 | 0.868 to 0.893 |
| `su2-linear-20` | 1 to 1e-5 | 0.924 | 0.924 | 0.868 to 0.901 |
| `lucj-24` | 1 | 0.924 | 0.924 | 0.874 |
| `lucj-24` | 1e-2 to 1e-5 | 1.000 | 0.96 to 0.97 | 0.94 to 0.96 |

We had feared for UCCSD with small angles, and it was LUCJ that failed. An electron crosses an orbital with each Givens rotation, so an amplitude is a product of dozens of
small sines. The forecast takes 0.925 for all circuits, and is then 7.5% too short on the wire.

## What counts the bytes

`bytes_sent` is taken before narrowing. So it still equals what `plan` counts, on shared memory as on TCP, and does not depend on the angles. The probe had sent ones, which
would now have made a network look 8% quicker than plain sockets find it. Its values alternate between 1 and 1e-30.
