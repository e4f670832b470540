# The leader is tested on a virtual clock, with each process as an event loop

## Problem

Both releases lost runs when a leader was frozen at one particular point, or a reply was lost. Real clusters reach such
points only when a test names them, and a test takes 5 to 30 s. The scheduler's liveness was tested only against a
model of its job runner. A trial with one leader on a virtual clock had shown that seeded runs are cheap, but it patched
clocks and hashes, and had no second leader, no agents and no client.

## Choices

The options that lost were judged on paper, unless a figure is given.

| Question | Chosen | Instead of |
| --- | --- | --- |
| How does the code get its clock? | From its event loop (`wire/clock.py`). A small loop for each process also supplies connections and threads, so pausing or killing a process is one flag | A clock argument in some twenty constructors, and as many again for sockets and executors. Or patching `time`, which gives all processes one clock |
| Where do the stand-ins begin? | Below the agent and its monitors, and below `EtcdLedger` | A stand-in agent and `Log`. They would have left out what agents keep for adoption, and the very lines in which runs were lost |
| How does blocking code run? | In real threads, of which one runs at a time | Inline, where a leader cannot be frozen between reading a run and writing it, and the client's retries cannot run at all |
| How is a seed made exact? | Each connection has its own generator, and the garbage collector is off | Ordering every set in the source. With one generator, about 70 of 150 seeds differed between two values of `PYTHONHASHSEED` |
| When does a late write land? | When its condition, having failed, holds again, or else at a random time | Only at random. Replacing a run needs a log of exactly the old length |
| What judges concurrent users? | Counts: no more creations, goals and stops than calls | A search for a linearization. Counts are quick, but a call that had no effect can hide one that had two |

A seed took 0.70 s of CPU time at first, and 0.39 s once its threads were kept on one core. No single function stands
out in the rest.

## What it found

Before runs had identities and requests had receipts, 33 of the first 100 seeds failed. All but one were the known
faults or their relatives: a replaced run, a missing problem, missed steps, a restarted run, a deleted run that came back.
The other was a mistake in the stand-in ranks. After those fixes it found seven more faults, all since fixed:

| Fault | How often |
| --- | --- |
| A stop or a resume during the search for a lost leader's ranks recorded a failure | 2 of 1,500 seeds |
| A watcher was told "interrupted" when another client resumed its stopped run | 2 of 4,000 |
| A running job took a new goal whose write had failed, so the repeat restarted the run after a stop | 2 of 4,000 |
| A run's creator missed the first steps if another client resumed the run before the creator's repeat | 6 of 10,000 |
| A takeover marked a run as queued after the old leader's late write had finished it | 2 of 10,000 |
| After the fix for that, a refusal whose first write failed was never recorded | 1 of about 6,000 |
| One crash led to a quarantine, if another machine was lost between its broken link and its silence | 1 of 10,000 |

So the 250 seeds of CI guard against gross mistakes, and a change to the leader deserves the 10,000.

Two of the judge's first rules were wrong. It expected a run to finish even if its only submission had ended with "no
leader answered". And it blamed a reset connection on one end only, so a fair quarantine looked unfair.

With a fix taken out, the first seed that shows the fault is:

| Taken out | Fault | Seed |
| --- | --- | --- |
| A run's own storage | A run is replaced by a deleted one | 30 |
| Receipts | A stopped run is restarted | 1 |
| Receipts | A client misses the first steps | 99 |
| A name's vacancy | A deleted run is created again | 6 |
| Counting a crash once | A quarantine after one crash | 18 |
| Extending loans | Runs and requests wait for each other | 105 |

No seed then found an overbooked machine, or a hang in the allocation.

## A claim's states

A claim's state had been three flags and the presence of a demand, set from three files. It is now one of six names, and
each change checks where it starts from. Lending stayed a set of borrowers and did not become a state, because a run can
lend and ask for room at once. The change was meant to alter nothing, and the simulation showed that: 292 of 297 seeds
had the same log before and after. In the others two reasons to end a term came at once, and a set's order chose which
was logged. That was the last thing that a seed did not decide.

## Two more, after the schedule changed

A new task in the leader shifted every seed's order of events, and two of 10,000 then failed. So one clean run of all seeds does not show that none is left.

- A request ended on room that a run had lent it, while all machines were away. Idle ranks are told to leave when their room is short, but on no machines nothing is.
  The client's next request took the room again, and later ran beside the run. An idle borrower now also leaves if one of its machines is away.
- A paused leader read a job's answer and the loss of its machine in the same instant. That looked like work after the loss, so the loss counted once more.
  Only a virtual clock gives such a tie. The work is now dated just before its answer.
