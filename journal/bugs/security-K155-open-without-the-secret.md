# Run folders, metrics and a site's etcd are open without the secret (K154, K155)

State: partly fixed

**Found by** a model, which read the manual's limits.

**How it showed.** With a umask of 022, every user can read a run's folder. Any client of a site's etcd can read the ledger. `metrics --port` asks for no secret, and a flood of connections takes a port's time.

**Cause.** Files and a site's etcd are guarded by their owners' permissions. Prometheus cannot prove the secret, and a caller cannot be told from an intruder before its handshake.

**Fix.** Folders are made with mode 0770 and files with 0660 (`permissions.py`). Private modes had been rejected because groups share runs through
their umask, but these keep that. Closing the run's folder alone is not enough: a user may have made it, or it may be an earlier release's.
PySCF makes its HDF5 scratch files by the umask, in the temporary folder, so the umask is tightened while qshard calls it. The SLURM script closes its log.

The rest stays. Encrypting the ledger would take a new format, and a lost secret would then lose every run.
The metrics' port is opened only on request, and only a firewall can stop a flood.

**Independent attempt.** A model read as a third user while private runs and clusters on a folder, a store and etcd worked, and watched the temporary folder and `/dev/shm`.
Only the traces of `QSHARD_TRACE` were open, and are closed now. But the umask around PySCF was 077, and the threads of a sweep restored it in the wrong order:
its runs shut the group out, and the program kept that umask. It now spares the group, and the last thread restores it. A second member of the group could read a run, and under the umask 002 resume it. Exports stay closed to others, since they hold the trained state.

**Test.** `tests/cli/test_permissions.py`. Reading a site's etcd is expected to fail in `tests/cluster/test_stated_limits.py`.
