# With loopback down, a local command waited ten minutes in silence

State: fixed

**Found by** independent testing of the core, by a model. Release 0.4.0 has it too.

**How it showed.** In a new network namespace, `solve` printed nothing for 600 s, and then advised checking a standing cluster's nodes.

**Cause.** A port can be bound while the interface is down. So the private cluster started, and its client took the unreachable network for a leader that was not ready yet.

**Fix.** Reserving a port on loopback now asks whether the interface is up, and refuses with the remedy if it is not.
A first version tried to reach the port. Independent testing, by a model, showed that this missed an interface that had been up before, and one that is down beside another.

**Test.** `tests/wire/test_addresses.py::test_a_private_cluster_is_refused_at_once_if_loopback_is_down`
