# Ranks that had read a state of `exact` outlived their client

State: fixed

**Found by** a model, which looked for ranks without a job. No value was wrong.

**How it showed.** Without a shard folder, the ranks of `analyze`, `ci_matrix` or `transition` of an `exact` run kept their slots and vectors until another job needed the room.

**Cause.** The leader chooses the number of such ranks by who wrote the files. It kept them under those changed options, but looked for the client's own options when that left.

**Fix.** Idle ranks are released by the options that the client gave. They also go when its next request needs another number of ranks for the same plan.

**Test.** `tests/cluster/test_released_readers.py`.
