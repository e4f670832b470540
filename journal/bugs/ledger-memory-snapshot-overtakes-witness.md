# A member that is restored with its memory can overtake its witnesses

State: partly fixed

**Found by** a model that checked the manual's limits against its promises.

**How it showed.** By reading. If no witness connects before its log is as long as it was, the rollback is never noticed.

**Cause.** It stays in its generation and term, so positions from before and after the rollback look alike.

**Fix.** Each stamp shows which coordinator gave it, and that process remembers its stamps, in at most 8 MiB. A witness with a later position than the process's first, and a stamp of its own that it does not know, raises the alarm.

If that process ends before the witness calls, or another leads, the rollback still passes. Ending that would need every stamp stored in the ledger, since a hash of all earlier positions cannot check an old one.

**Test.** `tests/cluster/test_alarm.py::test_a_member_that_went_back_with_its_memory_is_noticed_after_it_has_caught_up`, which now restores the leader's memory too. `test_a_restore_with_memory_is_noticed_by_the_next_leader` is expected to fail.
