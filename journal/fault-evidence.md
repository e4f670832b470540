# One fault counts once, and no duration comes from a date

## Problem

Release 0.2.0 treated sound machines as broken in three ways, and two of its fault tests had been loosened.
Each of the tests named here fails at `d89085f`.

| Fault | Measured at `d89085f` | Test in `tests/cluster` |
| --- | --- | --- |
| One crash under three jobs quarantines the machine | In all four variants: the machine (jobs of one rank or two), its agent, or its three ranks | `test_sharing.py` |
| Stops of 0.08 s are taken for one long pause | The rank is killed as paused, and never named as slow | `test_slow_machines.py` |
| A jump of the date enters a step's seconds | 7,604 s for a step of 3.5 s after a jump of 7,600 s, and 0.03 s after a jump back | `test_adoption.py` |
| Live ranks are not adopted | Whenever an agent finds a restarted coordinator later than `settle_s` | `test_adoption.py` |
| A leader is replaced although its successor must wait for its machine | Term 2 after 2 s, and then a wait of 12 s for the same machine | `test_patience.py` |

The options that lost were judged on paper.

## Counting a crash

- A window of time, in which all failures of a machine are one. Any length is wrong somewhere. A rank that dies at
  each launch fails ten times a second, and ranks that wait for a client's next request notice a crash hours later.
- The identity of the agent's connection. It covers a lost machine, but not three ranks that the kernel kills together.
- **A failure counts only if the job's ranks have worked since the machine was last blamed.** It needs no constant.
  "Worked" is the first answer of the last complete request. Its last answer would not do, since a machine may answer
  and then crash while others still compute.

A broken link or a stall with such a machine in it counts for neither end, so the neighbour is spared too. Corruption
still counts each time: three damaged states are three pieces of evidence.

The first test had jobs of two ranks only, and two of its three variants passed on the old code. Probably a job
reported the broken link first, which an older rule refunds. Jobs of one rank have no link, and fail the old code surely.

## Pauses

The job server looked twice a heartbeat, and added up the looks that found a rank stopped. A rank that is stopped 90%
of the time is nearly always found so. More looks would only move the limit. But the kernel reports each stop and each
continuation once, if the report is consumed. A new report shows that the rank has run, and resets its count.

Two other judgements sampled in the same way: whether a rank that makes no progress is computing, and whether a silent
job server is building tables. The first now counts a continuation as work, and the second looks at CPU time.

## A step's seconds

A new leader subtracted the date of the last commit from its own date. Besides jumps, that measures how far two
machines' clocks differ. Clamping the result would still store a wrong number. Now agents say how long ago the step was
ordered, on their monotonic clocks. If no rank outlived the leader, the step counts from the new leader's start, and so
leaves out the outage. The dates of commits are still stored, and show it.

## Adoption, and a silent leader

Agents dial a dead coordinator up to 0.5 s apart, and the tests' `settle_s` is 0.5 s. A coordinator that has just
started now waits as long as a connection may take. So that a cluster with no live ranks does not always pay this, it
stops once it has as many machines as the last lease names.

A standby used to take over from a silent leader after `lease_s`, and then waited up to 1.5 times `silence_s` for that
leader's machine, if the step had ranks there. The takeover gained that step nothing. Agents with such a step now vote
for a new leader only when the machine would be given up. The cost: if most machines hold such a step, other jobs and
clients wait 12 s instead of 5 for a leader whose machine is really gone.
