# A sound machine was set aside on a network that loses packets

State: open

**Found by** the slow trial `long-steps/etcd`.

**How it showed.** All links had 3 Mbit/s and short queues. One was judged 4.6 times slower, and a step of 28 s began again.

**Cause.** TCP backs off for seconds there, so a sound link's time for a byte ranged from 0.2 to 500 times the usual. Two such samples were
enough, as on a steady network. In a replay of recorded samples, sound links reached 85% of the threshold in 48 steps at 3 Mbit/s, and three of four
passed it within 12 steps at 10 Mbit/s.

**Fix.** None yet. It costs time only, and `cluster lift` undoes it. Asking for more slow samples where the links' times jump about left no sound
link a suspect in that replay. But its factor was chosen on the same recordings, and a link that was really slow was named after 65 s instead of 12 at 3 Mbit/s.

**Test.** `tests/cluster/test_stragglers.py::test_among_links_that_lose_packets_only_a_slow_one_is_named`, which is expected to fail.
