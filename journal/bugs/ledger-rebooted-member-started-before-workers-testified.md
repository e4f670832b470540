# A rebooted etcd member started from an old or empty disk before the workers could testify

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** With `silence_s = 90`, the only coordinator's machine went off, and came back 28 s later from a snapshot of step 10. It led, and gave 10 of 50
confirmed steps, although two living workers had recorded them all. With an empty disk it founded a new ledger. Release 4f6ec22 does the same.

**Cause.** A member starts once its coordinator has listened for 2.5 heartbeats. But a reboot closes no connection, so the workers stayed on their dead ones for `silence_s`,
or as long as their step had run. Coordinators, which tell a lone member of the others' logs, did the same.

**First fix.** After four heartbeats of silence, a worker calls that coordinator afresh at each heartbeat, and says only its position. A coordinator does the like with a silent supervisor.
The old connections keep their timeouts, so no step is given up sooner.

Independent testing of the fix, by a model, found that each call looked up the coordinator's name. Where lookups time out, they took all of the worker's threads, and a run fell
from 22 steps a second to 1. We first sent the calls only to the last known address. Testing of that, by a model, lost the steps again if the machine came back with another
address, or the workers had restarted. Each name is now looked up in a thread of its own, and the calls go to both. The earlier testing also found that they [pile up](ledger-calls-pile-up-at-a-paused-coordinator.md), and that [clients make none](ledger-rebooted-member-starts-before-a-client-testifies.md).

**Fix.** A worker that was cut off while the coordinator listened was still not heard. So the race itself had to go: [the position is now an alarm](../ledger-alarm.md) that also stops a leader, and the fresh calls are deleted.

**Test.** `tests/cluster/test_reboots.py`.
