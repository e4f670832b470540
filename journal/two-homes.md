# Keeping saved files on two machines

## Problem

Without a shard folder, which is the default, a saved vector had one copy, and only ranks on its machine could read it. We measured searches and simulations on four machines and a spare, in network namespaces with links of 20 Mbit/s:

| In release 0.4.1 | Own disks | Shard folder |
| --- | --- | --- |
| `exact` loses a disk after 129 s of work: time without a commit | 152 s | 21 s |
| `exact` loses one a minute | No step in 300 s | |
| A simulation of 43 s loses one at 80% | 34 s lost | 17 s lost |

Three smaller faults had the same root: a stage that was saved on a machine with notice, another number of ranks, and a state on a drained machine. A run on one machine also had nobody to keep a copy of its position.
Each had been declined alone, as too small for a protocol between agents.

Each figure here and below is from one run, on crowded cores. With copies:

| | Own disks, with copies |
| --- | --- |
| `exact` loses a disk after 152 s of work, with a save every 10 steps | 28 s without a commit |
| `exact` loses one a minute, with a save every 5 steps | The last 26 steps, of 3.5 s each, in 300 s |
| A simulation loses one at 80% | 27 s lost, of 60 |

The simulation gained least. Its 60 s include sending each stage's copy over the same slow links, and the machines were busier than for the 43 s above, so we cannot say how much of the difference is the copies'.

## Options

| Option | Verdict |
| --- | --- |
| Ranks copy vectors to partner ranks, as they did positions | It is the quickest path, but needs ranks. A resting run, a drained machine and a run on one machine have none, so lost copies could not be made again. Not built |
| Agents copy, and the ledger records where | Every loss would need a write to every run, also to resting ones, and an emptied disk would make the record wrong all the same. Not built |
| Agents copy, and the leader asks the disks | Chosen. The ledger's format is as it was, so old runs get copies once the cluster is upgraded |
| Parity in place of a copy | [Measured for positions](saved-positions.md): it saves disk and no traffic, and more losses are fatal |

Positions use the same mechanism, and the ranks' own copying is deleted.

## Choices

| Question | Choice, and why |
| --- | --- |
| Before or after the commit? | Before. The commit frees the last save, so a copy in the background would need two saves in the record, or leave a gap as long as the copy. With a loss every 36 s, two of four losses fell into a save, and each kept the earlier one |
| And if no copy can be made? | The run goes on with a notice. A cluster of one worker, a firewall or a small disk must not stop what ran before. For the same reason a reader whose ranks cannot fetch has the states computed again |
| Do ranks wait while their position is copied? | Yes, as before. Going on would shorten the pause, but the step could end first, and the copy would make links look slow. Not tried |
| When is a lost copy made again? | Once machines have settled, or at once for a node with notice. A machine that only restarts then leaves a third copy, which stays until the next save. Removing it could race with a reader that has just been told of it |
| Which machine? | Another writer, almost halfway round |
| When does a search save while it catches up? | After 5 s, and then at doubling intervals, so that about half of what any ranks have repeated outlives them, for a logarithmic number of saves |

A save on the way cannot be checked, since the ledger has digests only for the last step. That had been the reason to make none. Such a save is now marked as provisional, and a repetition that misses the digests starts again from step 0.
Without that rule, one unseen error in a repetition would come out "twice alike", and replace confirmed steps.

## What went wrong

- The first ring ran through all machines, idle ones too. A simulated run then lost its position when two spares and one of its machines went together, which the old partners had survived. Writers now come first.
- We first thought it enough that a copy leaves room for one more save. But `--save-state 1` keeps four, Davidson's basis grows, and a run may shrink to fewer machines. So a save that finds a disk full takes the room of its run's copies, and later copies leave more.
- Ranks chose among the holders of a file by its number, so with copies half of all amplitudes were dealt out over the network, at twice their bytes. And after a loss all ranks shifted by one machine. Now the writers keep their ranks, and only the lost machine's files move. The gap of `exact` above fell from 36 s to 28.
- A machine that sent a lost copy again was reported for a link 2.4 times slower than the others'. Links are no longer judged while they do that.
- Only files of the right size counted as copies, so `verify` passed over a short one.
- Pieces of 1 MiB were just large enough to get pages of their own, and the heap gave freed pages back at once. Over loopback, on crowded cores:

| Piece | Freed heap | Processor seconds for a GB: sender | Receiver |
| --- | --- | --- | --- |
| 1 MiB | returned | 5.1 to 5.4 | 5.3 to 5.8 |
| 256 KiB | returned | 2.6 to 3.1 | 3.9 to 4.6 |
| 256 KiB | 8 MiB kept | 2.9 | 3.7 |
| 900 KiB | 8 MiB kept | 2.0 to 2.2 | 2.8 to 2.9 |

## Copies left TLS

Even so, TLS ran on the agent's one event loop, which sends and receives at once. Ranks stand still while their position is copied, and a notice lasts 30 to 120 s, so this was a regression from the ranks' own links.
Two agents copied 8 files of 64 MiB to each other at once, in memory and over loopback, twice each in turn. Ten processes wanted each core, so only processor times mean much:

| Seconds for a GB each way | On the event loop | In all threads | Peak memory |
| --- | --- | --- | --- |
| TLS on the loop | 4.6, 5.0 | 6.2, 6.7 | 58 MiB |
| Eight lines, with pieces of 2 MiB | 0.25, 0.26 | 3.0, 3.2 | 110 MiB |

Three later pairs, with files of 96 MiB and less than a core for both agents, moved 69 to 74 MB/s each way by TLS and 136 to 148 by lines. Their loops took 3.8 to 4.1 s and 0.19 to 0.22 s for a GB. Idle cores were not measured.
So the loop allowed about 0.2 GB/s, and a machine of 250 GB would have paused for 20 minutes. It now allows 4 GB/s, and 16 cores about 5 (all forecasts). One file takes one line, so a machine with one rank copies its position at the rate of one thread.
A line reuses its buffers, so the heap's setting above is gone. The loop's longest delay rose from 0.2 s to 0.6 and 0.75 s on those cores, since a thread that holds the interpreter's lock may lose its core. A machine is given up after 8 s.

| Not built | Why |
| --- | --- |
| TLS on threads | Python reads a record of 16 KiB at a time, and takes the interpreter's lock for each |
| TLS in helper processes | Each costs an agent's memory and needs watching, and TLS takes twice the processor time |
| The ranks' compiled links | An agent would have to load Numba |
| Copying beside the step | It would hide only the pause. A notice, and a save's commit, wait for the copy all the same |

## An independent attempt

A model that wrote none of this read it, and ran searches on full disks of 2 to 5 MB, behind a firewall, through rolling restarts, and with a leader killed during a repair and a deletion during a copy. No value was wrong, no bit changed, and no file outlived its run.
It found [copies that kept a save out](bugs/copies-of-other-runs-fill-the-disk-of-a-save.md), and [files that took the last of a disk](bugs/files-written-side-by-side-take-the-last-of-a-disk.md).
A firewall that drops packets cost one save 16 s. Once it was opened, no copy had been made after 200 s: the regular try came while the machines were still passed over. The end of that time now brings a try.
