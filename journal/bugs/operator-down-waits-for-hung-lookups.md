# `cluster down` took 104 s and failed beside a name whose lookup hung

State: fixed

**Found by** independent testing, by a model.

**Cause.** The command looked each coordinator's name up to see whether it is local, and again at each of three tries, and a blocking lookup has no timeout. It then counted that coordinator as still running, though the others had told its node to end.
A node's own hung lookup ran in an executor's thread, which Python waits for at its exit.

**Fix.** All names are looked up side by side first, for at most `connect_s`, and those that fail are not dialled. A coordinator's answer lists the coordinators whose nodes it has told. Only one that is on no such list fails the command. Lookups run in daemon threads.

The timeout was not put into every client's dial. A resolver that always needs 5 s would then never be heard, where it now only costs time.

**Test.** `tests/cluster/test_down_with_lookups.py`, with a mock of the resolver.
