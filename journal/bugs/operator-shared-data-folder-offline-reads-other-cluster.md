# `--offline` read another cluster's run

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Two etcd clusters shared a data folder, and `status --offline` gave the energy of the one with the
longer log.

**Cause.** Any member in the data folder was taken for the cluster's.

**Fix.** It takes the members that last ran with the file's secret, which their stored certificates show, or else those
at its addresses. If these hold several ledgers, it refuses.

**Test.** `tests/cluster/test_backups.py::test_offline_reads_its_own_clusters_member_to_the_last_step`.
