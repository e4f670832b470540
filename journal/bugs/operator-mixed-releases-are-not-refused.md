# Nodes and clients of different releases were not refused

State: partly fixed

**Found by** reading the code, by a model, and tried with the previous release.

**How it showed.** With an old worker every attempt failed with "rank 0 computed from other parameters than the leader holds". A new client's `train` on an old cluster
had no answer in 60 s. An old client on a new cluster, and a new worker on an old one, trained a small circuit to the same energies. No wrong value was seen.

**Cause.** The releases differ in their messages, and share their certificates. A leader hangs up on a call that it cannot decode, and the client took that for a lost line.

**Fix.** A node tells the leader its release. One of another release gets no work, and the leader's log names it. It stays connected, so `cluster down` still ends it.
Another label in the certificates would have prevented that.

The leader gives its release when it describes a run. If a leader of another release then hangs up, the client ends and names both. Calls that such a leader understands still work.
`cluster drain`, `cluster lift` and `cluster clear` ask about no run first, so on an older cluster they still wait for `patience_s`.

**Cost.** Two new fields in messages. Nothing stored has changed.

**Test.** `tests/cluster/test_mixed_releases.py`. Its case of a drain is expected to fail.
