# A `resume` that was refused for its ranks stored them anyway

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After `resume --steps 900 --ranks 8 --min-ranks 8` on two slots, a finished run showed as refused at 5 of 900, and a plain `resume` was refused too.

**Cause.** Only a new plan was sized before the request was written.

**Fix.** A run at rest that is given other ranks, threads or spares is sized first, and refused before any write. A resume with the stored options is not: if machines are missing, `refused` is then its true state. Such a refusal, and that of a new plan, now also waits for a write that shows that the leader still leads.

**Test.** `tests/cluster/test_storage_option.py::test_options_that_the_cluster_cannot_hold_are_not_stored`
