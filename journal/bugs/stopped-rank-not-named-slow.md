# A rank that was stopped again and again was never named as slow

State: fixed

**Found by** independent testing of the exchange, by a model.

**How it showed.** With four machines on links of 400 Mbit/s, one rank was stopped for 0.08 s of every 0.1 s. Steps went
from 0.21 to 0.53 s for all of 30 steps, with no notice.

**Cause.** Only the time in passes showed slow cores. Short passes end between two stops, and the rest looked like
waiting for the network.

**Fix.** A job server that has seen a rank stopped times the stops, and sends their sum with its gauge. The leader
counts that as slow arithmetic, and half of it as lost. In the same trial the machine was replaced after 14 steps, and
steps took 0.22 s again. Nothing is polled while no rank is stopped.

**Test.**
`tests/cluster/test_slow_machines.py::test_a_rank_that_is_stopped_again_and_again_is_named_however_short_its_passes`
