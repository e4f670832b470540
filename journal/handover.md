# Replacing a machine inside a step

## Problem

Spot machines are withdrawn in bursts, with 30 to 120 s of notice. Release 0.3.0 ended a node at SIGTERM, and any lost machine discarded the step.
On eight machines with steps of 30 s and 10 s of notice, useful time was 46% with a withdrawal every step, and 71% with three every three steps.
Finishing the step within the notice cannot help a step of ten minutes.

## How a successor gets into the middle of a request

A request is ordinary Python. At a pause its local variables hold digests, sums of H psi, density matrices, a rejected trial point, or a first evaluation that is
being confirmed. Only the last option was built.

| Option | Why not |
| --- | --- |
| Each kind of request becomes a state machine with a record | Every local variable is listed by hand, in six files. Half storage and the check of rotated bases each added some while this was being written |
| Copy the process | It needs privileges, the same processor and libraries, and cannot take sockets or a job server's shared tables along |
| Move only between phases, with a record for each | H psi is most of a step |
| **Run the same Python, with the results of passes, sums and collectives played back** | Chosen. Both of those additions could be handed over with no change to their code |

The price is a rule that nothing enforces in full: a value that is read from a vector outside an effect, and kept, is wrong on the successor. Three things guard it.
A kernel that runs outside an effect makes the rank refuse. The successor's vectors are NaN until it arrives. And a test moves each kind of request at every pause point.
We first wrapped each use of `scan` by hand, and a new use appeared at once. Now `scan` records whichever of its arguments it has changed.

Recording added 0.3 ms to a step of 0.9 ms on one rank, and 0.9 ms to one of 10 ms on two. So the leader turns it off for steps under 0.1 s, and private clusters never record.

## Agreeing where to pause

| Option | Why not |
| --- | --- |
| A flag in a collective before each remap | It is a barrier, in every step, and would undo the overlap |
| A flag in the chunks of a remap | A remap need not join all ranks |
| **Ranks count points in shared memory. The leader holds them, and names the highest count plus one** | Chosen. It costs two round trips, and only when a machine leaves |

The count runs on through requests. So a pause that comes too late for one step falls on the first point of the next, where psi is nearly all zeros and lam is not needed.

## When to move

The plan was to finish every step that ends within the notice. But new ranks then cost a launch and a forward pass, 0.23 of a step, where a handover costs
about 0.05. The time left is also an estimate that has been wrong by a factor of two, and a node may have been told a longer notice than its cloud gives.
So with a spare the ranks move at once, unless the step ends within twice the time of the transfer. Without one the node works on until its notice ends, since a spare may still come.

A slow machine that is still there when its step ends is left by a restart, as before. Waiting for its spare let it slow down several more short steps.

One spare takes all ranks of one machine. Splitting them would change which ranks share memory, and so the pieces of the remaps.

## Trusting the successor

A new machine had to reproduce the last committed digest, with all ranks. After each handover that alone would leave about 80% of useful time.

| Option | Why not |
| --- | --- |
| Rely on the adjoint's checks | They pass anything within 1e-10. The proof exists to find a different last bit |
| A fixed self-test when a node starts | It runs neither this plan's tables nor all of its kernels |
| All ranks rehearse at each launch, and idle spares repeat one | Every run pays, also one that never loses a machine. A spare would hold a rank's memory, which other jobs may use now |
| **The successor rehearses before the pause, and the machine that leaves after it** | Chosen. Both have memory to spare just then, and no other rank waits |

If the hashes differ, or the machine is gone too soon, the old proof runs between the step's answer and its commit. So a rehearsal can only spare that pass, and never accuses anybody.
At first it left out the copies of a remap and the digest's kernel, since they round nothing. That [made it weaker than the proof](bugs/rehearsal-skips-remaps-and-digests.md).

After a silent loss nobody can vouch. There the ranks rehearse once before the first proof, and the leader keeps their hashes for later losses. That saves only the exchange, so
nothing where the cores set the pace.

## What went wrong

- Clearing the successor's unused vector on arrival was itself recorded, so its record differed from its predecessor's. Nothing is recorded during a pause now.
- The sums of a density matrix outlived their request, and had no place on the successor.
- The simulation first reached 9 handovers in 30 seeds, because its users took every slot. Seeds from 100,000 on leave spares.
- The simulation then found two faults in the leader. A machine took a step over and left again untested, the leader changed, and the next one tested only the
  last successor. Such a step is no longer adopted. And a spare was chosen while another run's ranks on it were still being adopted.
- One loop prepared spares and then paused the ranks, so a second notice held up the first. It also waited for the end of a step for twice the
  estimated transfer, an estimate that crowded cores inflate. On saturated cores two steps were lost in 16 withdrawals, and useful time was 75%. Two loops now run side by side, and the
  wait is a tenth of the notice at most. With that, and on cores that were less crowded, it was 93%. We did not separate the two causes.
- `cluster down` sends two signals at once. Python printed an error for the one that was pending when the other set both to be ignored.

## Evidence

`ladder-20` trained on eight network namespaces, with etcd, default timeouts, and links of 12 Mbit/s. A step took 29 s. Machines got SIGTERM at random times, and vanished 10 s later.
Useful time is committed steps times an undisturbed step, over the time that passed. Each row is one run of 15 minutes on four shared cores, and had the bits of its undisturbed twin.

| Withdrawn | Spares | Machines in all | Steps run again | Useful time |
| --- | --- | --- | --- | --- |
| One machine a step | 2 | 30 | 0 | 93% |
| Three machines every three steps | 4 | 30 | 0 | 93% |

These runs had a cheaper test of the successor, without remaps or digests. Ranks paused for 0.8 s in the forward sweep, and for 1.5 s with two vectors. One vector takes 0.7 s on such a link. With two vectors of 256 MiB, a handover raised the peak memory of either end by 7 MiB at most.

The twelve `handover` trials of `faultlab` struck 132 blows and broke no promise.
The leader's simulation passed seeds 100,000 to 109,999, with about 12,000 handovers.

With a silent loss every three steps and three spares, one run had 80% of useful time, where release 0.3.0 had 62% with other moments of loss. But its twin's step of 30.5 s was timed on
crowded cores. The run's own undisturbed steps took 29.9 s, which makes it 78%. The rehearsal can explain only about five points, so the rest is probably where its ten losses fell.
