# One timeout of a shared folder discarded a saved search

State: fixed

**Found by** independent testing of outside services, by a model.

**How it showed.** A mount answered `ETIMEDOUT` for a second while a search was resumed. Its 20 steps were computed again, and 41 intact files replaced.

**Cause.** A rank took each read error for damage, and the leader believed it.

**Fix.** A read error is no verdict. The leader has the files read again, by other machines, and gives one up only if it fails for `silence_s` while another is read.

**Test.** `test_a_failure_costs_no_more_than_it_must` in `tests/cluster/test_store_failures.py`, for `resume` and `file`
