# `--offline` heeded a witness that `sole-survivor` had silenced

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** A cluster with its own etcd was restored, and a retired worker's folder stayed in the data folder. Every later `--offline` exited with 1, and neither remedy in its message helped.

**Cause.** The offline reader compared only positions. A coordinator also looks at the stamp, and at the mark of the cluster's secret.

**Fix.** It looks at both too. If no folder has the mark of the given secret, every mark counts, since the members' files are then found by their addresses.

**Test.** `tests/storage/etcd/test_offline_copy.py::test_a_witness_counts_unless_it_was_silenced_or_is_of_another_cluster`.
