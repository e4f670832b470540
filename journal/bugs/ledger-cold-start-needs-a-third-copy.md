# Nothing said that a cold start needs room for a third copy

State: partly fixed

**Found by** an independent attempt to break our fixes, by a model.

**How it showed.** A node folder of 297 MiB lay on a disk of 614 MiB. The second cold start waited for room, and nothing said which folder could go.

**Cause.** An imported folder [now stays](../ledger-import.md#reading-an-import-back) until the next generation has been read back.

**Fix.** The manual asks for room for three copies, and the message names the one that can be moved away. The room is still needed. Removing that folder by itself would take it just when a faulty import could need it.

**Test.** `tests/storage/etcd/test_generations.py::test_a_cold_start_on_full_disks_loses_nothing_and_needs_room_on_a_majority`.
`tests/storage/etcd/test_disk_use.py::test_a_cold_start_needs_room_for_only_two_copies` is expected to fail.
