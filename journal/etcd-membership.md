# Members that come back with the wrong disk

What this says of starts without a quorum holds up to 0.3.0. [Importing into a new generation](ledger-generations.md) has replaced it.

## Problem

Raft assumes that a voter forgets nothing. Say C lags, A and B commit steps, and B comes back with an
old disk. B and C are a majority, elect a leader without those steps, and overwrite them on A.
`etcd-membership/plain_restart.py` does this to a supervisor that simply restarts etcd: 7 steps were
acknowledged, and the ledger then had 2.

## Options

| Option | Why not |
| --- | --- |
| Restart from whatever is on the disk | loses steps, as above |
| Always rejoin as a new member | needs a quorum, so a power cut of all never heals; and every reboot throws away a good copy |
| Restart only when all members are present | a power cut in which one machine dies for good never heals |
| Count restarts, with the peers as witnesses | misses a copy made since the last restart |
| Start a member only where forgetting cannot matter | chosen |

Only the first and last were built.

## Choice

`cluster/etcd/rejoin.py` is one pure function.

- **Beside a live quorum** a member may restart once a majority that excludes it has served a
  linearizable read. Whatever it forgot is then held by a majority anyway.
- **With no quorum** the supervisors compare log positions, and only the smallest majority that
  includes the newest log starts. Every vote then needs that member. Members that are already running
  count towards that majority, or a lagging one and an old disk would be a quorum of their own.
- **Copies of files are recognised** by a stamp of one file's inode and change time, which `cp -a`
  and `tar` cannot reproduce. Such a member is replaced, and does not count while others are away.

etcd serves no client until it has a quorum, so the supervisors have a port of their own, and read
positions from the write-ahead log. A test compares those with what etcd reports.

## Witnesses

If B's disk is rolled back below the file system and A stays away, B and C see exactly what they would
see after a power cut that destroyed A. At first we waited 20 s and assumed the power cut, and so lost
steps. But B and C are not the only ones who saw those steps.

| Option | Why not |
| --- | --- |
| Never start without every member | A power cut that destroys one machine needs an operator |
| Start only if B's and C's logs ended at about the same time | It rests on clocks, fails for a snapshot taken when C stopped, and blocks after a slow shutdown |
| A new leader checks the ledger against its agents | Too late: B and C have a quorum by then, and will overwrite A |
| **Nodes and clients remember a Raft position, and supervisors start nothing behind it** | Chosen |

Only the last was built. A sample a heartbeat is enough, since any position beyond the two old logs
holds them back. It is taken after a linearizable read in the same term: a bare status can show a term
in which nothing was ever committed, and a power cut then would block all three members for good.
A witness takes each leader's word rather than the highest, so a ledger that was founded anew is not
haunted by the old one. With no witness left the two cases are the same again, and we assumed the
power cut. That lost steps, and [one-ledger.md](one-ledger.md) replaces it.

The same change closed a gap with five members. When one stayed away the other four all started, and
three of them could outvote the newest log. Now the first majority is chosen as when all answer.

A first start without one member cannot be told from two emptied disks beside a good one that is away.
Founding anyway would hide that ledger, so it takes the operator's word, and the log says how to give it.

A member hangs if it serves no read for 30 s while a majority runs, and either the others have a quorum
or it does not even report its status. A member that only lacks a quorum is left alone, because one
that restarts must wait for the stragglers again.

## What failed

- **`--force-new-cluster` lost a step** that the survivor had on its disk: 4 of 5 came back. It keeps
  only entries up to the commit index on disk, which lags the log. Now the emptied members take their
  old identities and vote for the survivor, which commits its whole log.
- **Two members that joined at once hung**, in 5 of 6 tries. Each opens its peer port, then asks the
  other for its version before serving, and that request has no timeout in 3.4. Supervisors now stop a
  member that has no log after a few seconds, a different number for each. 8 of 8 then joined.
- **A port in use cost a member its disk.** etcd kept exiting, so it was taken for damaged and
  replaced, over and over. Ports are now tried first.

## Checked

A slow test has two writers take one run from each other while random sets of members are killed,
and one comes back with an empty, a copied or a silently rolled-back disk: 40 rounds for each of four
seeds, with 3 and 5 members. None of 58,585 acknowledged steps was lost or changed.

In one timing with a small ledger, a cluster of three was founded in 1.3 s, an emptied member served
again after 0.3 s, and all three were back 2.7 s after being killed.

## A killed etcd under a living supervisor

The test that kills one leader and pauses the next failed in 4 of about 100 runs under load. The pause
came before the killed member had seen a quorum, so it waited out `regroup_s`, with one member left.
Quicker polling cannot close that gap. But its supervisor has watched the disk all along: if a signal
ended etcd, and a fresh reading of the log goes as far as any before, the voter has forgotten nothing,
and now starts at once. After that 112 runs of 112 passed under the same kind of load.

The independent check then lost 42 steps through the same reading. The supervisor keeps its place in
the log so as not to scan it again, and so went on reporting a position that the rolled-back files no
longer held. The witnesses were satisfied by a claim. A second form hid in the scan itself, which looks
at the last two segments only. Now the files are read afresh before every start, and compared with the
highest position ever seen in them. If they fall short they count as a restored copy, which has no vote.
