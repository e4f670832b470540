# Results had their run's snapshot among their fields

State: fixed

**Found by** independent testing of the cluster, by a model.

**How it showed.** A recorder that writes out every field of a result failed on the ledger's entry. It worked with 0.4.0.

**Cause.** The snapshot that keeps `found[k]` at its step was a field, which only the command line left out.

**Fix.** It is kept beside the fields of the result's `status`, and in pickles. The first fix kept it beside the result's own fields. An independent test
showed that `copy.copy` and `replace` then dropped it, and `found[k]` followed the run in silence.

**Test.** `test_a_result_keeps_its_step_outside_its_fields` in `tests/api/test_one_step.py`
