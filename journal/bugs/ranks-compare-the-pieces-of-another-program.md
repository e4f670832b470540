# With half storage, ranks compare the pieces of another program

State: fixed

**Found by** a search for state that outlives what it was made from, after [ranks in threads mixed their schedules](ranks-in-threads-mix-their-panel-schedules.md).

**How it showed.** Only in a forced test. Ranks that cut the remaps of a whole state differently were not stopped. A worker whose first request read the whole state
also got another arrangement than its successor, which would have refused its saved position.

**Cause.** Half storage runs two programs in turn on one `LocalState`. The hash of the pieces was kept from whichever ran first.

**Fix.** There is one hash for each program.

**Tests.** `tests/rank/test_shared_state.py`. One of them also fails if a step leaves any object on the sweeps that ranks share. It found the panel dealer's list of owners, which every rank wrote anew, though alike.

**The rest of the search.** We listed every store to an attribute or a global outside a constructor in the sweeps, kernels and formats, and every cache. We read the keys of those that hold addresses, ranks or weights, and
every `refilled`. Under 165 tests of sectors and half storage, 82 caches were hashed when filled and again at later hits. None had changed. The coordinator's and the adapters' threads were not searched.
