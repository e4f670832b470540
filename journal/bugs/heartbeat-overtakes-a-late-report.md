# A heartbeat overtook a machine's report, and a sound link was blamed

State: fixed

**Found by** `test_a_late_report_is_the_cause_and_not_the_link_that_its_machine_closed`, on a crowded machine.

**How it showed.** A rank met an input/output error while its agent stood still. The run's history named the link to that rank as the cause, which also counts against the
healthy machine at its other end. The step was repeated as it should be.

**Cause.** The leader blames a link once both ends have been heard since it broke. The agent woke, sent its overdue heartbeat, and sent the report some 20 ms later.
The leader looked in between.

**Fix.** An end that had been silent for over two heartbeats must be heard twice, unless it reports first. Ends that speak on time cost no more waiting.

**Test.** `test_the_report_of_an_end_that_was_held_up_may_follow_its_first_heartbeat`, in `tests/cluster/test_broken_links.py`.
