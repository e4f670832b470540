# A state of `exact` could not be read while its machine was set aside or restarting

State: partly fixed

**Found by** a model, which recorded clients under faults. No release had it.

**How it showed.** Without a shard folder, `analyze` failed with a file missing on another machine. It advised `verify --repair`, which found nothing. No value was wrong.
A first fix only waited for the machine. The request still failed if that was drained, full or long away, and so did an overlap of two runs' states on different machines.

**Cause.** The request's ranks started without the machine that held the files.

**Fix.** Such a request takes those machines even if they are set aside, and borrows their slots from other runs. It waits `refuse_s` for one that is away or lends nothing.
If its ranks then lack files, the leader has the run compute its states again on their machines, and repeats the request.
A plain repair would not do, since it finds a drained machine's files intact, and may save new ones where the request has no rank.
The repetition saves nothing before its end, so a failure starts it again.

**Test.** `tests/cluster/test_unread_states.py`, and `test_a_request_gets_the_machine_that_holds_its_state_if_that_is_soon_back` in `tests/cluster/test_exact_runs.py`.
That the search is repeated although its files are intact (K148) is open: `test_intact_files_on_a_drained_machine_are_read_without_a_new_search` is expected to fail.
We weighed three fixes, and built none.

- Ranks on the drained machine would break the drain, and a full one has no room for them.
- Agents could copy the files. That is a new protocol, with a second copy of the state on disks that no forecast has made room for, and it cannot help if the machine is away.
- The repetition could save on the way. But only its last step can be checked against the ledger, and each save would replace intact files by unchecked ones.

It costs time only, the result has the same bits, and a shard folder avoids it.
