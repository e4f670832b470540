# `cluster init` with no hosts ended in a traceback

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** `--hosts ""` gave a `ValueError`.

**Cause.** Ports were sought before the file was checked.

**Fix.** It is refused first, with exit code 2.

**Test.** `tests/cluster/test_own_files.py::test_a_cluster_without_hosts_is_refused`.
