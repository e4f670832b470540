# Coordinators that were short of processor time took over a minute to found a ledger

State: fixed

**Found by** `test_the_cluster_waits_too_if_the_lagging_member_was_only_just_frozen`, once under load. Its trace was lost. Three copies of it on one core, beside three other clusters, all failed.

**How it showed.** The first `cluster status` gave up after 60 s. Members called each other missing, or said that they were importing an empty ledger.

**Causes.**

- A waiting supervisor made a new TLS handshake with each other one ten times a second. That starved them further, until handshakes timed out.
- A supervisor killed an etcd that had written no log after 2 to 4 s, even if it was only waiting for the processor. Each kill began a new generation.
- A supervisor loaded Numba for one checksum before it answered anybody.
- The test ran all three supervisors and their etcds in one session, so together they got the share of one process. `cluster up` gives each node its own.

**Fix.** Supervisors keep their connections. Time in which etcd is runnable counts a fortieth. NumPy computes the checksum, at about 60 MB/s on a busy core. Each node of a test leads a session.

Two clusters at once on one core, beside six busy loops, one run each:

| | Seconds to the first leader | Processor-seconds of a supervisor |
| --- | --- | --- |
| Before | 67 | 1.4 |
| The first three fixes | 70 | 1.3 |
| Only the sessions | 40 | 2.0 |
| All four | 27 | 1.1 |

So the sessions matter most, and the others pay only with them. Alone on a core, a supervisor's start fell from 1.2 to 0.75 processor-seconds.

With them, all three copies founded their ledgers, though leaders kept losing their 2 s leases. One then met a fault of the test. It took an objection for false unless the frozen node's own record had advanced.
But the other nodes' keep-alives also wait in its coordinator's sockets. The test now accepts an objection that names only those nodes, if their records bear it out.

**Test.** In `tests/storage/etcd/test_member_status.py`: `test_a_waiting_member_asks_on_one_connection_and_takes_no_late_answer`, `test_a_slow_start_of_etcd_is_given_up_only_if_it_sleeps` and `test_a_supervisor_starts_without_numba`.
