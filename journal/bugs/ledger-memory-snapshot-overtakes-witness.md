# A member that is restored with its memory can overtake its witnesses

State: open

**Found by** a model that checked the manual's limits against its promises.

**How it showed.** By reading. If no witness connects before its log is as long as it was, the rollback is never noticed.

**Cause.** It stays in its generation and term, so positions from before and after the rollback look alike.

**Fix.** None was tried. Positions would need a hash of all that came before them.

**Test.** `tests/cluster/test_alarm.py::test_a_member_that_went_back_with_its_memory_is_noticed_after_it_has_caught_up`, which is expected to fail.
