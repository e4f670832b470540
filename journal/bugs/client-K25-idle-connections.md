# Connections without the secret took memory and descriptors without bound

State: fixed

**Found by** independent testing of the client and the command line, by a model.

**How it showed.** 1,000 idle connections took 298 MiB of a coordinator.

**Cause.** asyncio makes its TLS buffers when it accepts, and nothing counted unfinished handshakes.

**Fix.** `wire/gate.py` begins a handshake only when the caller has sent something, and at most 128 at once, the newest
caller first. One that stalls gives way to those that wait. The oldest caller is dropped beyond 4,096, or half of the
limit of descriptors. A plain cap was not built, since a few idle connections would then shut everybody out.

**Test.** `tests/wire/test_channel.py::test_callers_without_the_secret_take_little_memory_and_keep_nobody_out`, and the
two after it
