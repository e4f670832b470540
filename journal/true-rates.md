# Rates from real shards

**Problem.** Real shards took 1.6 times their forecast and more, and we blamed the rates of rotated passes.

## Most of it was the core

We timed every pass of 17 shards of up to 317 million doubles, on four threads of a busy virtual Emerald Rapids. The figures are processor time over the planned rates, from one run of each shard.

| Kind of pass | Now | Release 0.4.1 |
| --- | --- | --- |
| A full vector's gates, whose kernel and rates had not changed | 1.1 to 1.6, and 1.5 in all | 1.1 to 1.6 |
| A sector's stops | 1.5 to 1.8 | 1.9 |
| The rows' own terms, or late terms | 1.7 to 2.0 | 1.9 |
| A full vector's band passes | 1.0 to 1.5 | 1.2 |
| Its turn passes | 1.6 to 2.3 | 1.5 |
| Strips, forwards and back | 2.4 to 3.5, and 1.5 to 2.3 | 2.6 to 3.0, and 2.0 to 2.9 |
| Direct passes | 1.3 to 2.4 | 2.1 to 2.3 |
| Shears, or blocks | 1.5 to 2.1 | 1.2 to 1.5 |
| A sector's shuffles | 0.6 to 1.1 | 0.7 to 1.0 |

So this core has a speed of 0.67, by the reference core on which those gates were fitted. We kept that reference, since users' `--core-speed` refers to it, and fitted the rest to the measured times over 1.5.
With `--core-speed 0.67`, the new rates are within 11% of each shard's total, where the old ones were 20% too low to 24% too high. That is on the shards that were fitted.
`python -m benchmarks.calibrate` now scales by the gates in that way. It timed strips pass by pass, which sorts and restores them each time and doubled their time, so it now runs them together.

Not measured: lent psi, which shares the rotated rates; Pauli and pair passes, which keep theirs; and 22 orbitals, whose panels leave the caches. On an EPYC that memory bounds, rotated passes take more, as [before](rotated-kernel.md#result).

## The planner keeps its rates

We planned ten problems with both tables, and priced each plan at the new rates. Eight were within 2%. The new table made `uccsd-26` 7% slower and `uccsd-32-cr2` 10%, since the choice of strips has margins that were tuned for the old one.
Even storage on one rank is a tie: `uccsd-32` took 317 ns a double and 0.15 s of tables, against 334.

## Both releases at these rates

[old_plan.py](true-rates/old_plan.py) runs 0.4.1's `plan` with the rates of its own kernels, and its limit of 16 flows. Today's forecast has that limit too, at 64 flows. These are **forecasts**, in seconds a step.

| Options of `plan` | Circuit | 0.4.1 as it forecast itself | 0.4.1 at true rates | Now, at `1ce15564` | Gain |
| --- | --- | --- | --- | --- | --- |
| `--ranks 512 --threads 16 --memory-gib 64 --network-gbit 7.5 --core-speed 0.67` | `su2-linear-38` | 115 | 114 | 59 | 1.93 |
| | `ladder-38` | 90 | 89 | 55 | 1.62 |
| | `scramble-38` | 513 | 512 | 375 | 1.37 |
| `--ranks 32 --threads 64 --memory-gib 256 --network-gbit 30 --core-speed 0.67` | `uccsd-40` | 34 | 34 | 18 | 1.91 |
| | `lucj-40` | 61 | 61 | 42 | 1.47 |
| | `uccsd-mp2-40` | 136 | 139 | 86 | 1.61 |
| `--ranks 32 --threads 192 --memory-gib 1400 --network-gbit 200` | `uccsd-44` | 77 | 99 | 51 | 1.95 |
| | `uccsd-mp2-44` | 218 | 289 | 154 | 1.88 |
| | `lucj-44` | 174 | 203 | 127 | 1.60 |

About half or more of what the last three lose in 0.4.1 is its limit on flows, which is an extrapolation. They assume reference cores. Cores like the measured one compute 1.5 times as long.
