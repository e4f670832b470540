# Excitations in the user's order: the roofline

"ns" is processor nanoseconds of one thread for each stored double, on a shared Emerald Rapids. [Strips](strips.md) has the terms.

## Where the time went

On the busiest of 32 shards of `uccsd-mp2-36`, both sweeps took 1,405 ns. We had expected the strips' empty lanes to be the cause, and sampled instructions to see.

| Part | Work for a double | ns | Bound |
| --- | --- | --- | --- |
| Strips | 344 trips, and 434 turns of lanes | 733 | 290 |
| Direct passes | 37 amplitudes, each packed and rotated | 413 | 90 |
| Shuffles | 78 trips | 120 | 48 |
| Singles, in windows | 18 trips, and 97 turns | 108 | 20 |

The bounds take 0.62 ns for a trip through memory, 0.18 for a turn in L2 and 0.023 for a multiply-add. A direct pass touches up to four times as many doubles as it changes, since it takes whole cache lines.

## Two causes

**lam waited for psi.** 13% of all samples lay on one pair of instructions: the adjoint's loads of lam, just after its stores to psi. Both vectors start on huge pages, so the two addresses agree in all low bits,
and the processor takes the load to overlap the store. Loading both vectors first changes no bit. On `uccsd-mp2-30` the adjoint's strips fell from 281 ns to 220, and on this shard from 465 to 380.

**Direct passes were scalar.** An amplitude took three words of checksum, each with a multiplication. Now eight are collected into a vector, or loaded as one where they are adjacent, with the same roundings.
They fell from 413 ns to 294. We took scalar loads over gather instructions, which are slow on AMD's cores and on Intel's with the microcode against Downfall. Packing did not gain: it waits for memory.

Together the shard took 1,219 ns. Stored plans gain both, since no bit changes.

These figures are single runs of one plan, minutes apart, at a load of about 50. In a later sitting, at a load of 280, the plan of release 0.4.1 took 1,013 ns there and 848 now, in one run each.
That is 1.19 for the kernels alone, short of our aim of 1.3. Today's own plan took 721, in one run whose parts we did not examine.
The forecast's rates are unchanged, and too low: strips took 1.7 to 2.4 times theirs and direct passes 1.5 to 2 times, where blocks take 1.4 times.

## What is left

Most samples of the strips now lie on their loads, and on prefetches that wait for a free buffer. On many ranks a pass has only 6 gates, since direct passes and remaps cut it short, so trips outweigh turns.
Fewer trips need other plans, such as [even storage](../docs/internals/symmetry.md), which halves each of them.
