# `cluster clear` gave up halfway if a run was deleted meanwhile

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** It exited 2, and five of forty runs went on.

**Cause.** The first error ended its loop.

**Fix.** A run that is gone is passed over. After any other error the rest are still stopped, and the error names what
was stopped and what was not. A run whose entries are damaged can be stopped too.

**Test.** `tests/cluster/test_following.py::test_clear_goes_on_past_a_run_that_was_deleted_meanwhile`
