# An etcd that aborted while another member was away stopped the ledger

State: fixed

**Found by** the slow trials of damaged members.

**How it showed.** One of the 312 trials (five members, seed 12) stalled. A bit that an earlier trial had flipped in a page
of one database had changed no key, so no audit saw it. That etcd aborted two trials later, while the test had two others
stopped. No member's log lost anything.

**Cause.** Only an etcd that was killed by a signal started again at once. The test also assumed that each trial's damage is
mended before the next, and here three of five members were out.

**Fix.** An etcd that has served and then aborts starts again at once if its log is complete, as after a lack of memory or
threads. If it fails again before it serves, the ledger waits, which is right with most members out. The trials keep their
seeds and their leftover damage. If a member whose database was damaged earlier exits and says that it waits, they now start
the stopped members, and still demand every step.

**Test.** `tests/storage/etcd/test_member.py::test_a_member_that_aborts_while_it_serves_comes_back_though_another_is_away`,
and `tests/storage/etcd/test_damaged_members.py::test_no_confirmed_step_is_lost_or_hidden_in_312_trials`.
