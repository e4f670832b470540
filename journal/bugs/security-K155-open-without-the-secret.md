# Run folders, metrics and a site's etcd are open without the secret (K154, K155)

State: no promise broken

**Found by** a model, which read the manual's limits.

**How it showed.** With a umask of 022, every user can read a run's folder. Any client of a site's etcd can read the ledger. `metrics --port` asks for no secret, and a flood of connections takes a port's time.

**Cause.** Files and a site's etcd are guarded by their owners' permissions. Prometheus cannot prove the secret, and a caller cannot be told from an intruder before its handshake.

**Fix.** None. Groups share runs through their umask, so private modes would break them. Encrypting the ledger would take a new format, and a lost secret would then lose every run.
The metrics' port is opened only on request, and only a firewall can stop a flood.

**Test.** The first two are expected to fail in `tests/cluster/test_stated_limits.py`.
