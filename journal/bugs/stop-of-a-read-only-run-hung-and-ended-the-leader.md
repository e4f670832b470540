# `stop` of a run on a read-only disk hung, and ended the leader

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** One run's folder in a folder ledger was remounted read-only. `stop` waited without a word, the leader ended, and `status --watch` said "stopped" although no stop was recorded. After any change of leader, `train` and `status` also called such a run stopped, and it went on by itself once its folder was mended.

**Cause.** A client gives up after twice `ledger_s` only if it hears of trouble with the ledger, and the leader reported only trouble with its lease. The run used up its attempts, and a leader that cannot record a run's end made way for the next. That one kept the run queued without a job, which `status` and watchers took for a run at rest.

**Fix.** An error of one run's files is reported as trouble to the call that meets it. A leader that still reaches its lease keeps such a run queued itself, and tries it again. `status` shows it as queued, and watchers wait for it.

**Test.** `stop_a_run_on_a_read_only_disk` in `tests/cluster/test_moved_runs.py`, and `tests/cluster/test_concurrent_requests.py::test_a_run_whose_end_cannot_be_written_stays_queued_under_this_leader`.
