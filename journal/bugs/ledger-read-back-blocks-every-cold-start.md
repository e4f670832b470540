# The check of an import blocked every cold start

State: fixed

**Found by** an independent attempt to break our fixes, by a model.

**How it showed.** One bit hid a name's three entries on the member that was ahead. The members gave up generation after generation, also with `sole-survivor`, and clients were not told why. No release had this.

**Cause.** [Our fix](ledger-longest-log-outvotes-majority.md) kept a key only if the newest copy had others of its log. The check then missed the run, and answered by founding again from the same folders.

**Fix.** Only a deletion on record explains a missing key. A run that stays missing makes the cluster wait and say so, and `sole-survivor` ends that wait.

**Test.** `tests/storage/etcd/test_importing.py::test_no_row_of_keys_that_is_hidden_on_the_member_that_is_ahead_is_lost`, `tests/storage/etcd/test_read_back.py::test_a_generation_whose_runs_cannot_be_mended_serves_only_on_a_word`.
