# Without a quorum, a scrape of `metrics` took up to 98 s

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Prometheus would time out, and never record that the run cannot be read.

**Cause.** A scrape gave up early only on trouble with one run's folder.

**Fix.** It also gives up after 10 s while a coordinator reports trouble with the ledger. A scrape that began 5 s after the loss still took 26 s, since that report comes late.

**Test.** `tests/cluster/test_following.py::test_a_scrape_does_not_wait_out_a_ledger_without_a_quorum`
