# A new secret turned off the alarm for a ledger that had gone back

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A ledger went back from step 20 to step 5, and the secret was changed in the same downtime. The same nodes served step 5.

**Cause.** Testimony named its cluster only by digits that are derived from the secret.

**Fix.** It also counts if its generation begins with the ledger's identity. Generations of the cluster's own etcd now do so too. Later ones that 0.5.0 began do not, so change the secret of such a cluster only after it has run with this release.

**Test.** `test_a_witness_of_this_ledger_counts_under_a_new_secret` and `test_each_generation_of_etcd_begins_with_its_ledgers_digits` in `tests/cluster/test_alarm.py`
