# With two machines that damaged every attempt, a sound one was set aside

State: partly fixed

**Found by** a model, which tried a known limit of the search for a faulty machine on a real cluster.

**How it showed.** With two of six nodes armed to change an amplitude, a third node was quarantined first, and the run
needed 16 attempts.

**Cause.** The search left half of the suspects out. If the attempt still failed it took them for sound and used them
again, so the second faulty machine failed the attempts that were to test the others.

**Fix.** While no attempt succeeds, machines that were merely absent stay out of the search, if the job can run without
them. Where failures are rare, or the job needs those machines, two faulty ones can still have a sound one set aside for
a while. That costs time and no result.

**Test.** `tests/cluster/test_fault_search.py::test_all_faulty_machines_and_no_others_are_set_aside`
