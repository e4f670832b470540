# Saving a position inside a step, and keeping spares ready

## Problem

A handover needs notice. A machine that just vanished cost the step so far, 8 to 13 s of waiting, and a forward pass to test its successor. Release 0.3.0 kept 62% of its time with a
loss every three steps, and 30% with one every step. The end of a SLURM allocation cost the step too.

## Where a position is kept

A handover already describes a paused rank in full, so a position is that description and the vectors, in a file. Memory has no room for a copy. We built two ways to survive a disk.
Parity is in [saved-positions/parity.py](saved-positions/parity.py). These are eight ranks of 128 MiB on loopback, three runs each on crowded cores and one shared disk, so only the ratios mean anything.

| | A partner's copy | XOR parity across 8 |
| --- | --- | --- |
| Files that a machine sends, and stores | 1 and 2 | 1 and 1.14 |
| Protecting the files | 8.7 to 13.4 s | 6.6 to 10.4 s |
| Getting a lost file back | 2.9 to 5.2 s | 6.3 to 10.1 s |
| Machines whose loss at the same time is fatal | 2 | 7 |

We expected parity to save traffic. It does not: every byte must leave its machine once either way, and the link sets the pace. It saves disk, which is plentiful beside memory. Spot machines go in bursts, so we chose the copy.

The first partners were mutual, which has only one fatal second loss. But both files of a lost machine then lie behind one link. Sending both would double the restore, so one stayed without a copy until the next save, and the first long
run lost a position in just that gap. In a ring the missing copy travels over other links during the restore, at no cost in time.

The copy does not overlap with computing. That would help only where the link is idle, and the manifest would wait for a second protocol in the background.
Agents have since [taken the copying over](two-homes.md) from the ranks.

## Choices

| Question | Choice, and why |
| --- | --- |
| When? | By the observed rate, so a run that loses nothing pays nothing. The price is that its first loss costs the whole step. Young's interval alone would also save just before a step's end, so the rule divides what is left of the step |
| Who knows which files exist? | The ranks, by one collective. The leader cannot know of an emptied disk, and a position that is not whole then costs no failed attempt |
| Which request does it belong to? | A hash that leaves out how the ranks got their start. The record fits only the request as it was first sent, so rank 0 keeps that, and the leader sends it again |
| An eigensolver, whose new ranks first repeat earlier steps? | A position holds every vector, so `next_ask` lets it skip them |
| Shard files that the step had already written? | Their attempt stays alive, and is checked after the commit. Refusing such positions would leave `--save-state 1` with none |

## Ready spares

An idle spare needs a trusted hash to repeat. A rehearsal at the launch would use the initial angles, which are often zero and round nothing. So the ranks rehearse between two training steps, when they hold no vector of use.
Other kinds keep vectors between requests, so their spares get tables and memory only.

## What went wrong

- The simulation found a spare made ready on room that the same allocation had just given to another job.
- Speeds that are measured again can change the placement, and then no position fits. The manifest now holds the old ones.
- On crowded cores a machine seemed slow, and was replaced at a restart although it had the last copy of a file. Holding a position now outweighs slowness and strikes.
- With steps of 30 s a save takes 2 s, and by the model gains little over one point. Ready spares and positions gave 73% with a loss every three steps, since waiting for the dead machine was nearly half of each loss.
  The leader now waits 8 s instead of 12 once two silent machines in a row have stayed away.
- One of 30 withdrawn machines [missed its notice](bugs/notice-lost-in-a-timeout.md).

## Evidence

The rig is that of [handovers](handover.md#evidence), with three spares. Machines vanished at random times. Each row is one run on crowded cores, and had its twin's bits.

| Step | Links | Silent losses | A save | Useful time |
| --- | --- | --- | --- | --- |
| 31 s | 12 Mbit/s | 15 in 45 steps' time | 2 s | 78% |
| 165 s | 2.1 Mbit/s | 9 in 9 steps' time | 11 s | 56%, or 61% up to its last commit |

With two vectors of 128 MiB, a save raised a rank's peak memory by 8 MiB, and a restore not at all.

Those are the latest runs of each kind. Before the ring and the fix for slow holders, a loss every step left 50% with steps of 192 s (6 commits in 12 steps' time) and 64% with 179 s (7 in 11).
Before the fix for the lost notice, bursts of three left 87%. Steps of 30 s with a silent loss in each kept 50% (4 in 8). All had their twins' bits.

The twelve `position` trials of `faultlab` struck 132 blows and broke no promise; four of them ran only before the ring. The leader's simulation passed seeds 200,000 to 209,999, before the shorter wait.
