# Nodes and clients of different releases were not refused, and gave wrong values

State: fixed

**Found by** reading the code, and the wrong values by independent testing of the operator's tools, by a model.

**How it showed.** With an old worker every attempt failed. A client of 0.3.0 on a cluster of 0.4.0 got -7.9687 for -7.9959 from `analyze`, and its `resume --replan` made the cluster commit
steps of another problem. A new client on an old cluster was wrong too. All ended with exit code 0. `cluster drain`, `lift` and `clear` on an old cluster waited for `patience_s` (K146).

**Cause.** Problems and plans travel without their format, and a decoder passes over unknown fields. The first fix checked the release of nodes, but that of a client only after a hang-up.
It assumed that a call which decodes means the same on both sides.

**Fix.** A node tells the leader its release. One of another release gets no work, but stays connected, so that `cluster down` still ends it.

A `Greeting` with the release opens each connection of a client, and the leader refuses every call without the right one, except `Shutdown`. A leader of 0.4.0 or earlier hangs up on the greeting,
before it has read the call. The client then asks it to describe a run, which gives its release. Another label in the certificates would have read as a wrong secret, and stopped `cluster down`.

At first the greeting had a write of its own. That shifted the delays in the leader's simulation, so that two pinned seeds no longer reached their cases. It now goes out with the first call, and costs no round trip.

An independent attempt to break this, by a model, found that `stop` could no longer end a local command of 0.4.0. It now shuts that command out through the run's folder.

**Test.** `tests/cluster/test_mixed_releases.py`
