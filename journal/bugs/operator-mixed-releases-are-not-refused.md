# Nodes and clients of different releases are not refused

State: no promise broken

**Found by** reading the code, by a model, and tried with the previous release.

**How it showed.** With an old worker every attempt failed with "rank 0 computed from other parameters than the leader holds". A new client's `train` on an old cluster
had no answer in 60 s. An old client on a new cluster, and a new worker on an old one, trained a small circuit to the same energies. No wrong value was seen.

**Cause.** The releases differ in their messages, and share their certificates.

**Fix.** None. The changelog says to upgrade all nodes and clients together. Another label in the certificates would refuse a mixture, but `cluster down` would then need
both, to end a cluster that was upgraded while it ran. There was no time to test that.

**Test.** None.
