# Separate machines

Tests on one machine share a kernel, a clock and a page cache, and their sockets never lose a packet.
These tests ask what is left of the promises without that. They ran on virtual machines whose
traffic goes through tunnels that use the machines' own cores, so the network is slow and variable.
The runs are among [the earlier figures](earlier-figures/scaling.md).

## Method

Each machine ran `qshard node` with default timeouts, the etcd ledger and its own disk. Three were
also coordinators. A client on a further machine ran `qshard train --json`, and everything that it
sent and was told was recorded with the time. Faults came from outside the machines. A power loss
kills the processes without closing their connections and drops unsynced writes.

The record was then checked, by a script that shares no code with the product:

| Promise | Check |
| --- | --- |
| 4, 5, 9 | The client was told of each step once and in order, and the ledger's history says the same |
| 7 | The command exited with 0 |
| 8 | Every energy and gradient norm, and the last manifest's parameters, optimizer state and state digest, equal the twin's bit for bit |
| 11 | Each step on fewer ranks follows a recorded announcement of that number |

"Running again" is the time from the fault to the start of the attempt that went on to commit.

## Eight machines with 2 cores, at 8baf578

`ladder-24`, 135 steps of about 3 s, amplitudes stored every 10. The twin ran on a different, single
machine, over shared memory with 1 thread a rank instead of TCP with 2. Every check held, through
28 epochs, with steps on 8, 7 and 6 ranks. The client's command was given once.

| Fault | Running again, s | Next commit, s |
| --- | --- | --- |
| A rank killed | 0.1 | 3.2 |
| Power loss on a worker | 2.6 | 7.2 |
| Power loss on the leader | 6.9 | 12.3 |
| Power loss on all, from their start | 3.4 | 7.3 |
| A worker, then each standby, cut off | 7.3, 7.3, 7.3 | 12.1, 10.9, 11.7 |
| A standby that hears but is not heard | 7.2 | 12.3 |
| The leader cut from the other two etcd members only | 8.6 | 13.7 |
| All three etcd members cut apart, from the healing | 2.0 | 5.2 |
| A one-way cut between two workers | 24.3 | 28.9 |
| A worker paused, the leader paused | 7.4, 8.1 | 12.0, 13.7 |
| The leader destroyed with its disk | 8.1 | 13.0 |
| The next leader lost, so that the quorum needs the empty replacement | 6.8 | 12.3 |
| 20 to 30 ms of delay, 2% loss, 2% reordering, 1% duplicates, for 35 s | no failure | |

With shard files on each machine's own disk, `verify` named a removed, a shortened and an altered
file with their machines, and `--repair` restored them.

What broke, none of it in a result:

- One power loss was counted twice, as the broken link and as the lost machine, and the machine was
  set aside because it "keeps failing".
- The one-way cut took three attempts before an end was set aside. Two tell as much.
- A leader that had lost its quorum saw its agents leave for the new one, and told the client that it
  was going on with 1 of 8 ranks. It could commit nothing, but the message was false.

All three were mended. The next run shows the first two gone; the third's cut was not repeated.

## Eight machines again, at 2faba05

`ladder-22`, 110 steps, with the twin on a ninth machine. Every check held.

| Fault | Running again, s | Next commit, s |
| --- | --- | --- |
| Power loss on a worker | 2.6 | 4.0 |
| Power loss on the leader, which came back with an empty disk | 9.6 | 11.2 |
| A standby cut off | 7.7 | 8.9 |
| The leader paused for 13 s | 9.1 | 10.9 |
| A one-way cut between two workers | 16.2 | 17.7 |
| Power loss on all, from their start | 5.7 | 7.0 |
| 20 ms of delay and 3% loss on one | no failure | |

The record of who led showed a fault that the checks did not look for: two leaders of term 3. The
paused leader woke, failed to renew its tenure, and read the log to see whose entry was in the way.
That reading moved its position to the log's end, so a second write, already queued, succeeded. It
ousted the new leader and brought back an old queue. No step was harmed, since runs have their own
fence, but a run submitted in between would have left the queue. Since aa71fa8 a coordinator only
ever writes after an entry of its own.

## After that fix, at 568b2c6

`ladder-22`, 45 steps on 8 machines that were also busy with a 34-qubit job. So the faults were signals
alone, with no power loss or partition: the leader paused three times, then killed and brought back
with an empty disk, then everything killed. Terms rose from 1 to 5 without a repeat, and both leaders that
woke stood down. Each step was told once, with the twin's energy and gradient norm; the twin was longer,
so manifests were not compared. The first pause cost 9.3 s and the restart 3.2 s. By a slip of the test, the third
pause was never lifted, so the kill left one etcd member of three, and the run rightly waited.

## 34 qubits, at 1f540f1

We meant to train `ladder-34` for two steps on 64 machines, lose one, and compare with a twin. Machines
were short, and **that comparison was not completed**. Nor was a run on 256 machines made.

| Run | Machines | What happened |
| --- | --- | --- |
| The twin, planned for 64 | 51 | Step 1 committed after 1,355 s with no retry. Energy -0.7062996741869034 |
| The same with a fault, `--min-ranks 64` | 64 | Power loss on one machine 42 s into step 1. It was named at once, the run was refused with the numbers, and it went on when the machine was back and the cluster free |
| Its second and third attempts | 64 | Each ended with no fault injected, after 151 and 259 s: on one link, "nothing was acknowledged for 7 s" |
| Its fourth attempt | 64 | Stopped by us after 248 s, of about 420 needed |
| Both problems of `benchmarks/wide_checks.py` | 64 | Energies and gradients agree with the independent answers to 1e-13 |

The two unprovoked failures are the main finding. They were on different links of the 2,016, and no
machine was lost. We could not tell whether a congested tunnel really passed nothing for 7 s. Either way,
at that commit one such link threw away minutes of work, and the limit did not grow with repeated
failures as `stall_s` does, so a long step on a congested network might never end. The change to that
limit ([peer-links.md](peer-links.md)) did not cure it, as the next section tells.

## 34 qubits again, at 6039a6d and a8e0c5f

| Run | Step | Machines | Seconds | What happened |
| --- | --- | --- | --- | --- |
| The twin | 1 | 61 | 640 | The same energy as on 51 machines at 1f540f1, to the last bit |
| | 2 | 61 | 267 | Ended with no fault injected: "nothing was acknowledged for 120 s" |
| | 2 | 64 | 488 | Three more machines had joined. Energy -0.7085389618486143 |
| With a loss, after the fix | 1 | 64 | 416 | |
| | 2 | 64 | 78 | One machine was cut off and lost power after 39 s, and was given up 39 s later |
| | 2 | 63 | 561 | The twin's energy, parameters, optimizer state and digest (`7dd53ed0818d08bd`) |

The unprovoked failure was ours, not the network's: early ranks filled a late one's socket memory
([peer-links.md](peer-links.md)). Patience had only hidden it for longer. In the second run no kernel of
the 64 entered memory pressure or dropped a packet from a receive queue. Two steps are thin evidence
that it is gone, and those counters are the better one.

A step on 63 machines takes 1.35 times as long as on 64. With guest shards the step on 61 sent 2.95 TB,
where the one on 51 had sent 4.6.

## 255 machines, at 37c7514

We wanted 256 and could get 255: 191 with one core and 64 with two, one of which ran two ranks. The
faults, their order, their gaps and their machines were drawn from a seed beforehand. An independent
checker judged the record ([audit.md](audit.md)); [the earlier figures](earlier-figures/scaling.md) have the times.
A rehearsal on 159 machines, with five faults, had needed no change either.

## Exchange, at 8baf578 and 1f540f1

The probe is an all-to-all of plain Python sockets, run just before the remaps on the same machines.

| Machines | Commit | Probe's best, MiB/s | Remap, MiB/s | Clock |
| --- | --- | --- | --- | --- |
| 8 | 8baf578 | 241, 252 | 198, 188 | the slowest machine's for remaps, one machine's for the probe |
| 8 | 1f540f1 | 211, 212 | 172, 164 | each machine's own, median |
| 64 | 1f540f1 | 164 | 145 | the same; a 34-qubit step was starting on those machines meanwhile |

What we had not expected:

- **One connection is slow here.** With a single peer a machine sends about 50 MiB/s, a quarter of
  what it sends to seven. So `ladder-28` takes 50 s on one machine, 80 s on four, and was stopped
  after 115 s on two. Several connections to one peer later doubled that rate
  ([peer-links.md](peer-links.md)).
- **A plan that is placed on fewer ranks pays for it twice.** `ladder-34` planned for 64 ranks, on 51
  machines of 8 GiB, needs 512 shards to fit. It then takes 54 remaps instead of 13 and sends 4.6 TB
  instead of 2.7. A machine was often seen sending to one peer only, at 35 MiB/s, and half of them
  sent 40% more than the others. A spare machine is worth far more than its 1/64.

## The figures of release 0.1.0

### A state that no one machine holds

At 34 qubits two real vectors take 256 GiB. `ladder-34` trained for two steps on 64 machines, with the
etcd ledger and default timeouts, at `a8e0c5f`:

| Step | Machines | Seconds | TB sent |
| --- | --- | --- | --- |
| 1 | 64 | 416 | 2.63 |
| 2: one machine lost power and network 39 s in | 63, from 40 s after the loss | 561 from then | 2.74 |

Energies, gradient norms, parameters, optimizer state and state digest equal those of a reference run, bit for
bit. The reference run ran at `6039a6d`, step 1 on 61 machines and step 2 on 64.

`benchmarks/wide_checks.py` makes two problems of that width whose answers are known independently. On
64 machines at `1f540f1`, for an energy and its gradient:

| Problem | Checked against | Error of the energy | Of the gradient | Seconds |
| --- | --- | --- | --- | --- |
| BeH2's 6 electrons in 17 orbitals, 544 rotations | ffsim | 9e-14 | 4e-14, in 4 entries | 40 |
| Two interleaved 17-qubit ladders, a dense state | the NumPy reference | 2e-15 | 7e-15, in all 1,190 | 150 |

### One slow machine

Every remap waits for all ranks, so a step goes at the pace of the slowest. It raised no false alarm
(`8baf578`).

| `ladder-24` on 8 machines | Seconds a step |
| --- | --- |
| All well | 3.2 |
| Four busy loops on one machine | 4.2 |
| One machine's link capped at 400 Mbit/s | 10 |

## 36 to 40 qubits, at a7f172e and 14f08fe

The results are in [the earlier figures](earlier-figures/scaling.md). This is what went otherwise than we expected.

| What we saw | What came of it |
| --- | --- |
| In a rehearsal on five machines, the probe gave a core speed of 0.3 and 0.4 to 1.3 Gbit/s. Its forecast was three times too long | It had timed a few short steps with their fixed costs. Rewritten, it was 4 to 8% short on eight machines |
| On 512 ranks the rewritten probe gave 0.34 Gbit/s, and the step then moved 1.45 | Open. We suspect that its messages are too small when each rank has 508 peers |
| A first job waited four minutes as "queued" | The machines were compiling. Clients are now told |
| Progress stood at 8% through the first remap, and at 97% for the last minutes | Exchange now counts. That was tried only on simulated links |
| The adjoint of `uccsd-40` took 97 s, and a quarter of that is forecast | [Most likely a barrier](#the-adjoint-of-uccsd-40) in an epoch's first step |
| An evaluation of `spins-40` lost its first attempt near its end, after 28 minutes: one link was closed by its other end | [Most likely the echo of another failure](#the-closed-link-of-spins-40). No machine was lost, and none ran out of memory. Other machines on the same tunnelled network were being partitioned on purpose at the time. The leader logged only the report that it blamed, so the others were not kept |
| Its second attempt took 2,504 s, 2,311 of them in exchange, against a forecast of 28 minutes | In two samples, half and then all but three of the machines sent almost nothing, while a few pairs moved 7 to 9 MB/s. One pair's tunnel was limited by its receive window for most of its busy time. Nothing names or avoids a slow pair. The shards were also uneven: machines sent from 363 to 548 GB over three steps |

We chose to hit the save by slowing one machine's disk and destroying the machine once a file of step 2 had begun to grow. A fault point
that pauses the rank would have ended the attempt by itself within 3 s, before the machine was gone.

### The closed link of `spins-40`

The logs are gone, so **the cause of that one failure is not shown**. We listed what can make a rank close a link while its machine lives.

| Suspect | What we found |
| --- | --- |
| The rank failed for a reason of its own, and its report came late | Reproduced, and the likeliest. A failing rank sleeps so as not to break its links, but its job server kills it as soon as it has passed the report on. The neighbours then report a closed link. The leader waited 50 ms for more reports, took the first among those about links, and logged no other. With one agent held for 0.5 s, a rank's I/O error was announced as "the link from rank 0 to rank 1 failed: Connection reset by peer" |
| The listener's 60 s for a handshake | Reproduced: with the caller's proof held back, it saw "the other end closed the connection" after 60.3 s. An open link is given up to 120 s, so this was a fault. It needs a link that is first used at that moment, which is rare near a step's end |
| The limit on unfinished handshakes | Ruled out by counting. It is 320 on 64 ranks. A rank has 63 peers, and only a peer with a large share of an exchange gets several links |
| A rank killed, or a machine lost | Ruled out by the record of the time |

The likely story is that one pair's tunnel passed nothing for 120 s. The second attempt had pairs at 7 to 9 MB/s, and other machines of that
network were being cut off. One end gave up, and its report had to cross the same congested tunnel as its data, while any of its 63 peers could
report the closing sooner. That also put the blame on a sound link.

Now a rank that finds a link closed waits before it reports, for a quarter of the step so far and at most 30 s. The report of the true cause ends
that wait, so it costs time only if something between the machines reset the connection. We did not make the leader wait longer, which would
delay every recovery from a cut link. Nor do failed ranks stay alive, since their memory may be the cause. A handshake gets 240 s. Each report
is logged by the rank, by its agent, and by the leader, also after the attempt was given up. `tests/cluster/test_operating.py` has the
first reproduction, and a slow test in `tests/exchange/test_failures.py` the second.

### The adjoint of `uccsd-40`

We planned `uccsd-40` for 64 ranks again, and timed the adjoint of a rank with 8.8 GiB on three threads of the busy Zen 5
(`separate-machines/sliced_sweeps.py`; the last row with `LoneRank` of `benchmarks/shard_time.py`). Each figure is from one run.

| Sources | How | Seconds |
| --- | --- | --- |
| `a7f172e`, as in the run | Whole passes | 17 |
| `a7f172e` | In the slices that overlap remaps | 16 |
| `d89085f` | Whole passes, forecast at 25 s | 21 |

So the kernels and the forecast were right, and our first guess, that slices leave lanes empty, was wrong. Sending beside the passes takes
cores too, but `uccsd-38` had the same tunnels on fewer cores, and took only 1.1 to 1.5 times its forecast.

What set `uccsd-40` apart is that its only step was an epoch's first. There each phase began with a gather over all ranks, to compare how they
cut their remaps, and that wait was charged to the phase. So "backward" held the mean wait for the slowest rank to finish H psi, which
had 8 remaps of both vectors and shards of 5.6 to 8.8 GiB. `separate-machines/late_rank.py` makes one of four ranks 4 s late:

| Sources | Mean of "backward" in the first step, s | In the second |
| --- | --- | --- |
| `d89085f` | 3.0 | 0.0 |
| Since `7c0ac3d`, which compares once before all phases | 0.0 | 0.0 |

The same showed on 32 separate machines, as 1.6 s against 0.6 ([launch.md](launch.md#an-epochs-first-step)). **The mechanism is shown. That it
made all of the missing 75 s is only likely**: it needs the slowest rank to be 6% of the step's exchange time behind the mean. Those seconds were
mostly booked wrongly and not lost, since the next remap would have waited for that rank too.
