# `setup_s` could end a run whose set-up was only slow

State: fixed

**Found by** a model, which compared the promises with each other. No timeout is to cost more than time.

**How it showed.** Each attempt that placed a plan, built tables or checked stored files for longer than `setup_s` counted
as a stall, and the next began again. Checking 4 TiB at 2 GB/s takes longer than the default.

**Cause.** The limit was on the whole set-up.

**Fix.** Heartbeats say whether the job's server has computed or a stored file was read, and `setup_s` counts from the last
that did. A server that computes without an answer is ended after 40 times `setup_s`, as a rank is after 40 times
`stall_s`. No job is refused at `setup_s` while a node still compiles. Sending a plan must still end within `setup_s`.

**Test.** `tests/cluster/test_long_setups.py`
