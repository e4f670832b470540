# The leader is chosen through the ledger alone

## Problem

A standby must take over within seconds, with either ledger, and two leaders at once must do no harm.

## Options

None but the last was built.

- etcd leases or file locks. Each exists in one back end only, a paused process keeps its lock, and
  a lease does not exclude anybody by itself.
- Standbys probe the leader over the network. Two coordinators that are cut from each other but both
  reach the ledger would take the term from each other for ever.
- **The leader appends to a numbered log once a second.** A standby appends when that log stands
  still. It needs only the operation that commits already use, and the queue rides in the same entry.

Safety never rests on this log. Each run's own log fences its writers, so an election that goes wrong
only wastes time.

## A leader that reaches only the ledger

With a shared directory, a leader whose network is gone still renews its term. Having it resign when
it loses most machines fails when they really are dead, and does nothing for a standby that is cut
off and wins. Instead agents stay connected to every coordinator, and the leader writes how many it
reaches. A standby that reaches over one and a half times as many takes over. Reach only grows by
that rule, so it cannot go back and forth. The same connections give a new leader all its machines
within 15 ms, with no storm of reconnections.

## A dead leader, and a slow one

The lease was both too long and too short. A leader whose process had died was waited for for 5 s, and
one that was congested for 5 s lost a step of minutes. Agents know which it is, and already talk to the
standbys. Each now says how much work it holds, which lengthens the lease, and whether the leader's port
refuses it, which ends the lease when half of them say so. From a killed leader to the next commit,
with 256 stand-in machines: 5.6 s before, 0.8 to 1.5 s after.

A change of leader still ends the running step. Handing it over is safe in principle, since a step
changes nothing that lasts, but agents would have to keep answers for replay and the successor rebuild
a crew from their word. It would gain little: a leader's machine that really dies usually takes ranks
with it, and is one machine in 512. We removed the false changes instead.

## What went wrong

A replaced leader can commit nothing, but it could still talk. One that woke from a pause found no
machines and told its client that the run was refused; one whose agents were leaving announced that
it went on with 1 of 8 ranks. Both now write to the ledger first, and so learn that they are replaced.

Reading the code showed a third case: a paused command without a cluster would wake, lose its
coordinator, submit its run again, and take it back from the command that had replaced it. It now
asks first whether another has it.

On separate machines a woken leader ousted its successor. Its first write was fenced, it read the log
to see by whom, and a second write that was already waiting then took the next number with the old
term and queue. No result was touched, since runs have their own fence, but a run queued meanwhile
would have been dropped. A leader now writes only after an entry of its own.

## Deleting a run frees its name

Everything else that a stale process does late is harmless, because numbers never come again. A
deletion broke that: the next run of the name started from entry 0 and epoch 1. Tests showed a leader
that woke in a deletion removing the new run's log, on both ledgers, and a node that woke with its
sweep removing the new run's files from a shared folder.

Now the log to be deleted is fixed before the leader proves its lead, and epochs go on from those of
deleted runs. A sweep that lists the doomed attempts was considered instead. It would not cover an
ordinary sweep of the old run that arrives late, which rising epochs do.
