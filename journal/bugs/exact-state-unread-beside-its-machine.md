# A state of `exact` could not be read while its machine was set aside or restarting

State: fixed

**Found by** a model, which recorded clients under faults. No release had it.

**How it showed.** Without a shard folder, `analyze` failed with a file missing on another machine. It advised `verify --repair`, which found nothing. No value was wrong.
A first fix only waited for the machine. The request still failed if that was drained, full or long away, and so did an overlap of two runs' states on different machines.

**Cause.** The request's ranks started without the machine that held the files.

**Fix.** At first such a request took those machines even if they were set aside, and waited for one that was away. If its ranks then lacked files, the run computed its states again on their machines, although the files were intact.
We declined copying between agents then, as a new protocol that needs disk space and cannot help if the machine is away. Copies that are made at the save answer the last point, and [serve three other faults](../two-homes.md).
Ranks now fetch what they lack, from any machine that has it. The repetition is left for files with no intact copy.

**Test.** `tests/cluster/test_unread_states.py`, and `test_a_request_gets_the_machine_that_holds_its_state_if_that_is_soon_back` in `tests/cluster/test_exact_runs.py`.
