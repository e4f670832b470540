# Excursions: only the overflow pays for a lost rank

**Problem.** On 511 of 512 ranks a step of `ladder-38` was forecast 1.44 times as long. We had blamed the overflow shards' bytes. But computing grew by 26% too:
every rank changed its inner bits between any two passes, and each such change also ended the slices that hide an outer remap.

All figures are forecasts for 16 cores and 25 Gbit/s, relative to the planned ranks.

| Option | 512 to 511 | Verdict |
| --- | --- | --- |
| All shards change inner bits together | 1.44 | Kept for slow networks, since it sends least |
| Home groups skip pairs of equal remaps | About 1.3, by hand | Not built. It covers half of the moves |
| Overflow shards go their own way between outer remaps, in turn with the home groups | About 1.25, by hand | |
| The same, with their remaps beside the home groups' passes | 1.17 | Chosen |

| Case | Together | With excursions |
| --- | --- | --- |
| `su2-linear-38`, 512 to 511 | 1.36 | 1.15 |
| `ladder-38`, 64 to 63 | 1.38 | 1.11 |
| `ladder-34`, 64 to 60 | 1.62 | 1.36 |
| `ladder-28`, 16 to 15 | 1.60 | 1.40 |
| `ladder-28`, 8 to 7 | 1.89 | 1.86 |

An outer remap may now swap an inner bit, which for small shards is a change of partner. Chains with streamed or density passes make no excursions.

## Who chooses the layouts

Such an excursion must end in the home groups' layout, and cannot change bits for nothing in an outer remap. So the busiest link of 60 ranks carried 1.61 times what it did on 64, and our bound is 1.5.

| Option, for `ladder-34` on 60 of 64 ranks | Step | Busiest link | Step on 63 |
| --- | --- | --- | --- |
| Together | 1.64 | 1.50 | 1.49 |
| The home groups lead | 1.34 | 1.61 | 1.15 |
| The same, counting the zeros that an excursion's last remap leaves out | 1.33 | 1.58 | 1.15 |
| Home groups meet the layouts of "together", and excursions are searched as before | 1.40 | 1.53 | 1.26 |
| The overflow leads: it keeps every move of "together", and home groups make one more shuffle | 1.38 | 1.50 | 1.26 |

We hoped that the last could replace the second. But its outer remaps swap up to 13 bits, which leaves few to slice by, so it hides less. Both stay, and the usual estimate chooses:
the overflow leads where it is large, here from 4 lost ranks of 64. The estimate does not see the lost overlap, so at 25 Gbit/s that gives up 4% of a step for 5% of the busiest link's bytes.

## Limits

Far from a power of two nothing helps: 384 ranks take 86 s where 256 take 63, and 513 take 86 where 512 take 36. The leader now compares those counts.
On 1,024 ranks the plan for 512 takes 50 s, where release 0.3.0 took 31. Room for that would need one more unturned row on the planned ranks too, so we left it to `--replan`.

## Measured

`python -m benchmarks.unequal_machines lost 64` at `b9a94008`, on a quiet EPYC with 32 vCPUs and AVX2. Each figure is the median of three steps, and the energies had the same bits.

| Workload | Seconds on 64 ranks, in two sittings with fresh seeds | On 63, over that |
| --- | --- | --- |
| `ladder-28` | 15.62, 16.09 | 1.09, 1.06 |
| `uccsd-30`, a sector | 4.09, 4.21 | 1.03, 0.98 |

Two ranks share each vCPU and the links are loopback. So one rank can use the time that another waits, and separate machines may lose more. We did not record which placement ran.
From 32 to 31 ranks, with a vCPU each, `uccsd-30` took 3.93 s and then 0.99 of that, once. `ladder-28` did not end within that run's 150 s.
