# Each run whose folder was out of use cost `cluster clear` or a scrape a minute

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** With I/O errors in one finished run's `log` folder, a scrape of `metrics --port` took 60 s, where Prometheus allows 10 s by default. Five such runs in the queue held `clear` for 300 s.

**Cause.** Every call waits twice `ledger_s` for a run's folder, since the trouble may pass, and these commands make calls for each run in turn.

**Fix.** A scrape waits `heartbeat_s` for each folder, since the next scrape asks again. `clear` waits in full for the first, and `heartbeat_s` for the others.
The wait for a leader or for the whole ledger is unchanged. `sweep` still waits in full, since a point that gave up would be reported as failed.

**Test.** `tests/cluster/test_unusable_folders.py`.
