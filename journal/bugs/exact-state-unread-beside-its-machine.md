# A state of `exact` could not be read while its machine was set aside or restarting

State: partly fixed

**Found by** a model, which recorded clients under faults. No release had it.

**How it showed.** Without a shard folder, `analyze` failed with a file missing on another machine. It advised `verify --repair`, which found nothing. No value was wrong.

**Cause.** The request's ranks started without the machine that held the files.

**Fix.** Such a request uses that machine even if it is set aside, and waits `refuse_s` for one that is away. If it is drained, has no room or stays away, the request still fails, but names it and the remedy.

**Test.** `test_a_request_gets_the_machine_that_holds_its_state_unless_that_is_drained` in `tests/cluster/test_exact_runs.py`.
