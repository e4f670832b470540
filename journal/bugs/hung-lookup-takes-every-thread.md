# Calls to a name whose lookup hangs took every thread

State: fixed

**Found by** a model that reviewed removed tests, by reading. It was shown with a mock of the resolver, and not on a cluster.

**How it showed.** After a few calls to one such name, a call to a sound name timed out too.

**Cause.** A call that gives up cannot cancel its lookup, and the next one began another in the event loop's default pool. That pool also looks up the other coordinators, and does a leader's and a supervisor's work on the ledger.
[An earlier fix](ledger-redials-starve-a-small-workers-record.md) had moved only a worker's record out of it.

**Fix.** Each lookup has a thread of its own, and calls that come while it lasts share its answer. No answer is kept, so a name that moves is still followed.

**Test.** `tests/wire/test_lookups.py`
