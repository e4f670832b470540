# A ledger folder that had filled under 0.4.0 got no leader

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** After the upgrade `delete` could not make room, since no coordinator led.

**Cause.** The first entry of `cluster/position` had to be stored before the lease, and a new log has no spare copies to give up.

**Fix.** On a full disk the ledger is led without a position until that entry fits. Witnesses of a later ledger still raise the alarm.

**Test.** `tests/storage/test_counted_positions.py::test_a_full_ledger_of_0_4_0_can_be_led_and_hides_no_rollback`.
