# `delete` held up other runs' commands while it waited for a hung node

State: fixed

**Found by** independent testing of the changes to the leader, by a model.

**How it showed.** `stop` of a healthy run took 27 s.

**Cause.** It had begun to wait for the writers of the run's files, under the lock that orders all changes.

**Fix.** It waits outside that lock. The run is deleted by then, so a new one may take the name, as after an interrupted deletion.

**Test.** `tests/cluster/test_lost_files.py::test_a_command_waits_for_each_writer_to_tidy`
