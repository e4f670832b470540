# Nine jobs did not end at a load of 200 (K138)

State: open

**Found by** the audit of release 0.4.0, by a model.

**How it showed.** Five members of etcd kept timing out, and the cluster was not seen to recover. [The audit](../audit-0.4.0.md) was then repeated on quieter cores.

**Cause.** Starvation is likely, but unproven.

**Fix.** None yet. The case has not been rebuilt.

**Test.** None, since no way to force it is known yet.
