# Nine jobs did not end at a load of 200 (K138)

State: fixed

**Found by** the audit of release 0.4.0, by a model.

**How it showed.** Five members of etcd kept timing out, one analysis failed three times, and the cluster was not seen to recover. [The audit](../audit-0.4.0.md) was then repeated on quieter cores.

We rebuilt the case with five members, default timeouts and six clients, on two cores beside 200 busy loops for four minutes. The cluster either ran before the load, or was started under it (K140).
Nodes had no sessions of their own. With a session for each loop, or after such a start, the ledger did not serve at all under the load. It served again within seconds of the load's end, with no operator.
But clients had given up by then.

**Cause.** Submitted work waits `patience_s` for the ledger, and a question only twice `ledger_s`. A command that computes also asks questions, before and after its work, and those ended it after a minute.

**Fix.** All calls of such a command wait `patience_s`. Every job then ends with its twin's bits. Nodes of tests no longer lead sessions, which had given them a larger share of the processor (T108).
A ledger that gets next to no processor time still waits, and the probes of etcd keep their fixed 1 s (K139).

**Test.** `tests/cluster/test_starved_cluster.py`, whose test with real load is slow

Independent testing then showed that `resume` without `--steps`, and `FciSolver` on a cluster, still gave up after twice `ledger_s`: each asked outside the scope
that waits. Both are now in `test_no_job_gives_up_on_the_ledger_as_soon_as_a_question_does`.
