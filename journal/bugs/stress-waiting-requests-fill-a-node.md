# Waiting requests filled a node's memory

State: fixed

**Found by** independent testing under limits of memory, by a model.

**How it showed.** For 32 equal evaluations, a node with one slot and 512 MiB ran 33 processes in 931 MiB.

**Cause.** Each request took a job server to have its plan placed, and kept it while it waited. The cache of placements never hit, since its key held an order, and orders compare by identity.
A first fix only bounded the placements under way, and changed nothing. Its test passed because it gave all jobs the same order object.

**Fix.** The key holds the order's bytes. Equal placements wait for the first, at most eight jobs that have not started are placed at once, and a job without room gives its server up at once.

**Test.** `tests/cluster/test_bounded_memory.py::test_waiting_requests_take_few_job_servers`
