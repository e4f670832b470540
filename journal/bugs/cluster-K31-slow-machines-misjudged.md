# Sound machines can be set aside as slow, and some slow ones are never found (K31)

State: no promise broken

**Found by** a model, which tried a known limit on the real system.

**How it showed.** One slow machine that the manual promises to find was missed, and that is
[fixed](stopped-rank-not-named-slow.md). In the runs of `slow/cores/one` on a crowded host, no sound machine was named.

**Cause.** Speeds are compared between a job's machines, so slowness of half of them cannot show, and a machine that other
programs crowd for seconds is slow for that long.

**Fix.** None beyond that. The manual lists what is not detected. A wrong verdict costs time, and `cluster lift` undoes
it.

**Test.** `tests/cluster/test_stragglers.py`, `tests/cluster/test_slow_machines.py`
