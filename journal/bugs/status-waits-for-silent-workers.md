# Every `status` waited a heartbeat while half of the workers were silent

State: fixed

**Found by** an earlier check of `resume` beside a failing run, written by a model. It pauses one of two workers, and finds the ranks to kill through `status`.

**How it showed.** Each answer was a second old, so the run ended before its rank was seen. Each `status` also wrote to the ledger, and had every worker sync a file.

**Cause.** The [alarm for folders](ledger-folder-rollback-unnoticed.md) had the workers record a position before every answer, even one with nothing new.

**Fix.** The leader remembers which steps of running jobs a status has confirmed. For those it still checks the ledger, but writes nothing and waits for no worker.
Not waiting for a worker that is known to be late was rejected, since new steps would then be reported with fewer witnesses.

**Test.** `test_a_status_waits_for_the_workers_only_if_it_shows_a_new_step` in `tests/cluster/test_alarm.py`
