# A simulation that a new leader inherited got a wrong state, or came back unasked

State: fixed

**Found by** a model that read the one loop of durable jobs beside the three that it replaced. No release had these faults, and no value was wrong.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A simulation that was stopped as the leader changed was recorded as `done`, with its circuit half applied | Its goal is 0 steps, so it counted as complete from its start | It is complete when its position is the circuit's end |
| `status --watch` ended when the simulation's client came back, though the work went on | The inherited job was dropped without a successor | The client's job takes its place in one change |
| An import of a ledger queued every simulation that had ever been interrupted with Ctrl-C | Their last entry says `running`, and leaders now take such runs from the queue | A simulation is queued only if the old queue had it |

The same reading showed that a request sent ahead could answer an ask that saves other vectors. None of today's kinds asks so. The loop now compares both.

**Tests.** `tests/cluster/test_concurrent_requests.py`, `tests/storage/etcd/test_importing.py`, `tests/cluster/test_requests_ahead.py`
