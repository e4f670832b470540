# Tests of etcd's members missed their deadline on starved cores

State: open

**Found by** a model, with 19 test workers and 20 busy loops on five cores.

**How it showed.** Two waits of 90 s ran out in `tests/storage/etcd`. In `test_a_covered_folder_mends_what_was_imported_from_a_damaged_one`, a member had not given up its sealed folder.
In `test_three_of_five_vouch_for_a_copy`, a member that had been paused did not serve yet.
Later, in a full run at a load near 350, `test_three_old_folders_of_five_do_not_outvote_a_fourth` and `test_an_import_loses_no_run_to_its_own_requests[5-crash-3-start_cold]` timed out too. Their logs were not kept, so the same cause is a guess, and their passes in later runs settle nothing.

**Likely cause.** All members of such a test share one session, and so the share of one process. etcd's logs show callers that hung up first, as a probe does after 1 or 2 s. The supervisors' messages were not kept.

**What was tried.** Beside six busy loops a core, both passed their one run, in 78 and 152 s.

**Fix.** None. The tests are unchanged.

[At a load of 200](cluster-K138-audit-on-starved-cores.md) members did not serve, and did so within seconds once the load had ended (K139). So nothing stays stuck, and the ledger waits for as long as it gets too little processor time.
On a tenth of a core, a paused member served after 17 and 27 s with probes of 15 s, against 76 and 86 s, and a founding gained nothing clear. Patience that is earned, as for handshakes, took 95 s.
But a supervisor does nothing else during a probe, so with long ones it would be late to restart a member that hangs, or is in the wrong generation. So they stay at 1 s.

**Test.** `test_a_member_whose_etcd_takes_three_seconds_to_answer_counts_as_serving` in `tests/cluster/test_stated_limits.py`, which is expected to fail.
