# A cancelled `resume --ranks` took effect after a later `stop`

State: fixed

**Found by** independent testing of the changes to the leader, by a model.

**How it showed.** The client was ended while nodes started. After `stop` and `cluster clear`, the run began to train.

**Cause.** Our new check of the ranks waits for machines, and ran inside the part of a submission that outlives its client.

**Fix.** The check comes before that part, and ends with the connection.

**Test.** `tests/cluster/test_storage_option.py::test_a_resume_that_waits_for_machines_ends_with_its_client`
