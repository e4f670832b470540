# A sound machine was set aside on a network that loses packets

State: partly fixed

**Found by** the slow trial `long-steps/etcd`.

**How it showed.** All links had 3 Mbit/s and short queues. One was judged 4.6 times slower, and a step of 28 s began again.

**Cause.** TCP backs off for seconds there, so a sound link's time for a byte ranged from 0.2 to 500 times the usual. Two such samples were
enough, as on a steady network. In a replay of recorded samples, sound links reached 85% of the threshold in 48 steps at 3 Mbit/s, and three of four
passed it within 12 steps at 10 Mbit/s.

**Fix.** The detector estimates how far most links change between samples, and asks that a slow one be slow by five standard errors of its mean (K163). On a steady network that asks for nothing more.
The five was chosen before these recordings: four machines in network namespaces, 200 s with equal links and 120 s with one at a quarter of the rate. Their samples were nearly independent (a correlation of at most 0.16).
We drew 20 runs of 600 samples from each, in pieces of five.

| Links | Runs with a sound link named, before and after | Median samples until the slow one was named, before and after |
| --- | --- | --- |
| 3 Mbit/s | 2, 0 | 10, 11.5 |
| 10 Mbit/s | 15, 2 | 3, 3 |

An earlier attempt asked for more samples by a factor that was fitted to its recordings, and named a slow link after 65 s instead of 12.

**What is left.** A link whose bad luck lasts several seconds, or a machine whose cores another program takes, is slow for that time, and nothing tells whether it will last. That costs time only, and `cluster lift` undoes it.
Waiting longer would name slow cores later still, which [already takes too long with short steps](cluster-timing-trials-fail-under-load.md).

**Test.** `tests/cluster/test_stragglers.py::test_among_links_that_lose_packets_only_a_slow_one_is_named`, whose last case is expected to fail.
