# Watching a run of two weeks

## Problem

After the runs on 512 machines, an operator could not tell from `status` whether a run was still committing or when it would end. A terminal had to
stay open or be interrupted, no monitoring system could read the figures, and after `cluster down` not even the result could be read.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where the pace and the failures come from | The run's history, read when asked: the last 64 steps, and all notices at one page for each 64 | Counters in the leader end with it. Counters in the run's entry would be missing from older runs |
| When `--detach` returns | Once the run has ranks or waits behind other jobs | At acceptance: a run that is too large is refused only after that, so the command would have exited with 0 |
| Who serves metrics | A client, and only with `--port` | The leader moves between machines, and every coordinator would need a port without authentication |
| Reading without a leader | Only with `--offline` | As a fallback, a client that is merely cut off would call a running run stopped |
| Reading the cluster's own etcd | A lone etcd on a copy of one member's files, with `--force-new-cluster` and a fresh secret | A real member answers nothing without a quorum. Its database file alone lags its log. An export at `cluster down` is not there after a power cut or the end of a batch job |

None of the other options was built. The copy never shows a step that was not committed, but it may lack the last ones, since one member
learns of a commit a moment after the majority has it. In four trials with a run of over 1,100 quick steps, ended twice by `cluster down` and twice by
killing all nodes, it had every step that the client had seen, agreed with the restarted cluster, and was read in under 1 s.

## ADAPT-VQE in the report

The report called all time between the ranks' steps "commit and recovery", which included screening the pool and starting ranks for the new circuit.
A "grown" notice marks those gaps, also in stored runs, so no new field was needed. A gap that also has a failure stays recovery as a whole.

## `cluster status` with thousands of runs

`python -m benchmarks.coordination.jobs` keeps 2,000 old runs in a folder ledger while 100 jobs commit on 1,000 stand-in machines. The host was busy.
The leader read an old run when it was first asked, and listed every run's folder at each call. Each of those system calls gives up the
interpreter's lock, and waits for a busy event loop to return it.

| The leader | First call, s | Later calls, s |
| --- | --- | --- |
| Release 0.2.0 | 8.6 | 0.16 to 0.36 |
| Reads a run when it changes, and lists in the background at each call | 0.58 | 0.37 to 1.4 |
| **And repeats a listing that took over 50 ms only after 30 s** | 0.08 | 0.02 to 0.08 |

We expected the second row to be enough. But the listing's thread took the lock from the answer that was not waiting for it.
The listing cannot go altogether, because a deposed leader may still create or delete a run. A small ledger is listed at every call, and a large one may show
such a change half a minute late. Just after a change of leader a call still waits until every run has been read once.

The same profile shows the leader spending about 3 ms on each second's sample of a job's machines, which is a quarter of a core for 100 such jobs.
