# Steps told to `open_run` had no witness

State: fixed

**Found by** independent testing of the store, by a model.

**How it showed.** A store went back by 40 answers of an `open_run` program, and the same nodes served it with no alarm. So it was for steps that `cluster status` had shown.

**Cause.** Only the replies on a list waited for a high-water mark, and the list lacked `Answers`, `Result`, `Verdict` and `ClusterStatus`.

**Fix.** Every message waits, but for a list of exemptions. `cluster status` must work in an outage, so after half of `silence_s` it answers without a mark, and names the trouble. Each answer to `open_run` now [costs a mark](../store-identity.md).

**Test.** `test_every_reply_that_names_a_step_waits_for_its_witnesses` in `tests/cluster/test_alarm.py`
