# A repeated drain or lift took effect twice after 256 others (K30)

State: fixed

**Found by** a model, which read the known limits. The test showed it on a real cluster.

**How it showed.** The reply to `cluster drain` was lost, 257 lifts followed, and the repeat drained the node again.

**Cause.** The lease holds the tokens of the last 256 requests only.

**Fix.** Drains and lifts are numbered, and the lease holds each node's last number. A command first asks for the count,
which costs one round trip. If its token may have been forgotten, it changes no node that was changed since.

K30 names two more things, which break no promise and stay. Ten deleted names left 60 files of 6,480 bytes in all: those
records are what keeps a late request from reaching the next run of the name. The 1 to 2 MiB of growth in 10,000 steps
was not measured again.

**Test.** `tests/cluster/test_repeated_requests.py::test_a_drain_is_not_made_again_after_its_token_has_been_forgotten`
