# A `train` that had finished stopped a later `resume` on the same Connection

State: fixed

**Found by** independent testing of the changed handling of requests, by a model.

**How it showed.** The resumed run was stopped when the first call returned. No release had this.

**Cause.** The same as for `requests-refused-call-stops-other-thread`.

**Fix.** A call that has seen its run's end stops nothing that another call still follows.

**Test.** `tests/cluster/test_following.py::test_a_call_that_has_ended_leaves_a_later_resume_going`
