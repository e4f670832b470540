# A read of a stored state gave up when an idle node was lost

State: fixed

**Found by** an independent record of clients under faults, by a model.

**How it showed.** `analyze` met a missing file, and an idle node hung during the check that followed. The call failed with that node's loss.

**Cause.** Any failure of one machine ended the check, and nothing repeated it.

**Fix.** The check deals that machine's files to the others. On the nodes' own disks, the request repeats the check.

**Test.** `test_a_read_outlasts_a_machine_that_is_lost_in_its_check` in `tests/cluster/test_store_failures.py`
