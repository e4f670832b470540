# Finding a slow machine, and when to leave it out

## Problem

On 171 machines, one that sent 44 MB/s held half of the cluster to 80, where the other half sent 130.
Nothing named it. All ranks end a step together, so a step's time says nothing about who was slow.

The first design, of release 0.2.0, judged whole steps. It is told first, since its measurements still hold.
[Judging inside a step](#judging-inside-a-step) replaced it, and [the probe](#the-probe-on-many-machines) comes last.

## What is measured

| | Source | Compared with |
| --- | --- | --- |
| Arithmetic | The rank's stopwatch, with every wait charged to the exchange, divided by the rank's share of the work | The median of the other machines |
| Link | `TCP_INFO`: bytes acknowledged, and the time for which there was data to deliver, less the time that the receiver's window was shut | The links that avoid this machine |

The kernel keeps those counters anyway, so the data path pays nothing. Both are ratios within one step,
so load or congestion that slows all machines alike accuses none. A machine with more ranks than the
others, of this job or another, is excused in proportion.

**Uneven shards.** A sector's shards differ in size and in work. `slow-machines/sector_shares.py` gives the
slowest rank's processor time over the median rank's, for UCCSD:

| Orbitals, pairs | Ranks | As measured | Divided by the planner's share |
| --- | --- | --- | --- |
| 14, 7 | 4, 16, 48 | 1.12, 1.06, 1.05 | 1.03, 1.06, 1.04 |
| 19, 3 | 4, 16, 64 | 1.03, 1.57, 2.39 | 1.03, 1.10, 1.20 |

Without the shares a sound machine would be 2.4 times slow. With them the error stays under the lowest
threshold, which we raised from 1.25 to 1.3 for that reason. We have not measured it on 512 ranks.

## Wrong guesses

- *The kernel's counters leave out waiting for a late receiver.* Only in part. With `ladder-24` on fast
  links, a machine whose core was shared got 11.6 s of busy time on its inward links, where the others
  got 1.8 to 3.3, and the first run named it for its link. Rank 0, with 7% more arithmetic, showed a link
  1.6 times slow in a quiet cluster. By symmetry, the machine with the smallest shard looks slow outwards.
  But lateness makes one direction slow and the other quick, and a slow link is slow both ways. So the
  better direction counts, unless the skew is too small a part of the exchange to matter. The price is
  that a link which is slow one way only is found only in steps that are mostly exchange.
- *Each of three steps must be 1.8 times slow.* On a noisy host a machine that was 2.2 times slow took 7
  steps to name, since each better step began the count again. Now the median must be 1.8, and no step
  under its square root.
- *Equal shards take equal time.* Passes skip shards that are still zero. On two layers of 26 qubits, rank 0 took
  0.057 s forward and 0.158 s backward, and the others 0.023 to 0.036 and 0.056 to 0.090. A trial set its sound
  machine aside, and then named the next one to hold rank 0. Their Hamiltonian phases were alike, so a machine
  is now as slow as its best phase. Work that is uneven in every phase, in a way that the planner does not know,
  can still cost one futile replacement.
- *Slow machines can be judged together.* One that computed 1.4 times slower, in a step that was nearly all exchange,
  was set aside along with a slow link, and the job lost a rank. Each must now add a tenth of a step by itself.

## Acting

The shards move by the path that a failure takes: the machine goes into quarantine, and the next epoch
begins after the commit. So no work is lost, and the bits cannot change. It must gain a tenth of a step,
and repay the restart in the steps that are left. Without a spare, the job goes on with fewer ranks if
that is quicker even at 1.35 times the cost for an uneven count.

We did not build giving the machine fewer ranks. With one rank a machine there is nothing between all and
none. With four machines of four slots and one three times slow, the estimate is a step 1.66 times as long
on 13 ranks, and 1.8 times on 12.

Three things prevent flapping:

- The quarantine lasts 100 healthy steps at least, and doubles. The usual 120 s would have brought the
  machine back after two steps of a minute, to be found slow again in three.
- When it ends, a job that has all its ranks stays where it is.
- A replacement that gains nothing makes the job want four times the evidence for the next one.

## A trap in the measurement

The first slowed link ended the attempt, because its machine went wholly silent. We had lowered the token
bucket's burst along with its rate, below the size of a packet that may have been queued. It has not happened
since the burst is fixed.

## The figures of release 0.2.0

`spins-30` trained on four machines with two spares, at `14f08fe`, and steps took 14 to 15 s. One machine's link was then capped at
280 Mbit/s, and steps took 52 s. It was named and replaced after the third slow step. Steps then took about 17 s, which is 1.17 times
as long as before. That was one trial, and 128 more machines had begun to use the same network meanwhile.

In network namespaces:

| One machine turns three times slower | Tries | Steps until it was replaced | A step then took, against before |
| --- | --- | --- | --- |
| Its link, `ladder-20` | 3 | 4 | 0.93 to 1.04 |
| Its link, `uccsd-24` as a sector | 2 | 4 | 1.01 and 1.08 |
| Its core, `ladder-24` | 2 | 3 and 4 | 1.07 and 1.19 |
| Its core, `uccsd-28` as a sector | 2 | 4 | 0.89 and 0.99 |

The first of those steps is the one in which it turned slow. When all links or all cores were slowed alike, no machine was named.
Other work on the host moved these ratios by 0.2 either way.

## Judging inside a step

On 512 machines, steps take 10 to 25 minutes, and a slow machine was endured for three of them. On four machines, a link at a
fifth of the rate cost the time of 12 steps. Two later jobs took the same slow machines beside 12 idle ones, and of five
replacements three had hit a sound machine.

### Choices

The options that lost were judged on paper, unless a figure is given.

| Question | Chosen | Instead of |
| --- | --- | --- |
| What does a heartbeat carry about links? | One byte for each machine: the logarithm of the time for a byte, in the last second. A gauge has 582 bytes at 512 machines | Bytes and time for each peer, as the reports had. That is up to 12 KB a heartbeat, and 6 MB/s into a leader whose link moved 30 |
| What is a core compared with? | The forecast for the rank's own part of the passes that have ended. Only passes of which most ranks have a fair part count. Working that out takes a rank 10 to 20 ms, once, at 38 qubits | The share of a whole step. In `uccsd-38` on 64 ranks, the median rank has no work at all in 8 of 32 runs of passes. Or a timed test kernel, which the scheduler favours because it has just slept |
| What is a link compared with? | The latest that each other machine showed | The same second alone. While all wait for a slow machine, only its links carry anything, and there is nothing to compare with |
| How are a machine's links combined? | Their median, of two peers at least, leaving out peers that are slow themselves | Summed bytes over summed time. A sound machine that has only the slow one left to talk to then looks just as slow |
| What about a rank with more to send? | It is excused by its bytes a second over the usual | Nothing. It divides its link among more connections, so each looks slow |
| How much evidence? | The time that the machine has already cost, as a share of a step | A count of samples. Among 512 machines some have three bad seconds all the time, and ten minutes of work must not go for that |
| What does the ledger keep? | The 128 figures furthest from the usual, under 2.5 KB. They fade by the leader's own clock | All 1,000 with dates. The lease is written every second, and a job's pace is set by its slowest machines alone |

A step is started again if finishing would take a tenth longer than a launch and a whole healthy step. The spare's check of the last
state is left out of that sum when the machine would be replaced after the step anyway.

The leader spends 5 ms on a sample of 512 machines with 16 timed peers each, and 19 ms if all pairs are timed. At 1,000 it is 15 and 53 ms.

### The tail of an ordinary spread

`tests/support/gauges.py` models a remap of 512 machines in the exchange's own order, with links from 0.43 to 1.59 times the usual rate
that waver by 20% each second. We guessed that asking for four standard deviations would keep that tail out. It did not: in one of four
seeds, within three remaps, two machines at 0.47 and 0.49 were named while others at 0.43 stayed. A spell is picked because it was bad,
and among 512 some always are. Now a machine must also be slower than the next slowest by the square root of its threshold.

| Links in the model | Seeds | Named |
| --- | --- | --- |
| That spread, ten remaps | 6 | None |
| Uniform from 0.43 to 1.59 | 2 | None |
| That spread, and one at 0.2 | 2 | That one, after 13 s of a first remap of about 70 |
| A spread of 10%, and two at 0.33, as seen on 512 machines | 2 | Both, after 15 to 28 s |

The price is that machines whose slowness forms an unbroken series all stay until the job's next launch, which takes the quickest.

### In network namespaces

`python -m benchmarks.recovery.timings seeded`, with `ladder-24` on four machines and a spare. The host was heavily loaded.

| What turned slower | Seeds | Healthy step, s | The slow machine set aside | A sound one | Steps lost |
| --- | --- | --- | --- | --- | --- |
| A link of 400 Mbit/s, 5 times from the start | 5 | 10 to 11 | 5 | 0 | 0.66 to 0.84 |
| A link of 800 Mbit/s, 2 to 6 times at a drawn moment | 10 | 6 | 10 | 0 | 0.9 to 2.0 |
| A core, 2 to 6 times at a drawn moment | 10 | 3 | 8 | 0 | 2.5 to 4.4 |
| All links, 2 to 5 times, with queues of 0.5 s | 3 | 5 | | 0 | |

The two cores that stayed were at half speed, and their runs ended after five steps, before the 30 samples that a mild slowness needs.
All energies were bit-identical. The trial `slow/link/one` on a sector misses its limit of five steps, as it did in release 0.2.0: its
steps take a quarter of a second, and the machine went after 10 slow steps (5.6 s), where it had gone after 7 (5.5 s).

A slow link costs about 6.5 s whatever the step: some 2 s until a rank's counters reach the leader, the evidence, and a launch. So
"less than a step" holds only for steps of 7 s and more. A slow core is found later, because it shows only when a run of passes ends.
With one pair of machines held to 40 Mbit/s among links of 800, the pair was named inside the first step and neither machine was.

## Steps shorter than a heartbeat

The trial `slow/link/one` allows five slow steps. On a sector, whose steps there take 0.2 s and then 0.55, the link was named after 7 steps in
release 0.2.0, and after 8 to 10 once gauges rode on heartbeats. Lower thresholds alone could not have helped. A reading passed four clocks that are not in
phase (the rank's, the job server's, the heartbeat and the leader's), so by count the first evidence was 1.7 s old on average, and five slow steps last 2.75 s.

Slowing the trial's links until its steps last a second would have passed it, and shown less. So an answer now carries the gauge too. Such a sample
holds whole steps, so it may be as short as 0.35 s, and three of them convict a link that has cost three steps. Cores still need 3 s, since other programs often take
one for less. The trial then passed 4 times of 4 on a loaded machine. The price is that a link which falters for a second and a half can send a job of short steps to a spare.

## A slow core in a step that is mostly exchange

The trial `slow/cores/one` set the right machine aside after six slow steps, for a limit of five. Its steps went from 2.1 to 4.8 s, and nearly
all of that was in exchange, since one core packs, encrypts and sends. Only passes counted as a slow core's delay, so the notice said that
a step "could take 4.16 s". With a little less arithmetic the machine would have stayed for good.

| Counted beside the passes | Result |
| --- | --- |
| Nothing | Six steps. The delay is put at 13%, and is 56% |
| The forecast's processor time for the machine's bytes, at its measured speed | In the model of `test_stragglers.py` it named a slow core that delays nobody, since that work hides behind a slower link |
| **That time, multiplied by the share of the exchange that it fills** | Four steps, in one run. The delay is put at 26%, and is 61% |
| The time for which the rank's threads could run, from the kernel | Not built. It needs a new field in the gauge, and scheduler statistics that not every kernel keeps |

The estimate stays low here because the forecast has 0.9 ns a byte, and the namespaces take 2.9. That errs toward keeping a machine.

## The probe on many machines

On 512 ranks the probe gave 0.34 Gbit/s where a step moved 1.45. On 32 machines the automatic one gave 0.21 for 0.65 to 0.9.
We had suspected small messages to many peers, but each rank had only up to nine peers. Reading the code gave three other causes:

- A round had 32 MB a machine at most, a fifth of a second there, and counted until the last rank of all was done. So every round paid
  the longest stall among 4,000 connections, which a real remap pays once in many seconds.
- Rounds stopped growing at the first slow one, which a single stall or a cold link supplies.
- One slow pair carried an eighth of a machine's bytes, where a remap gives it one part in 511.

Now ranks exchange with all peers in a remap's order, and one long round counts. The automatic probe takes the median rank, and lasts a second for
each doubling of the machines. The forecast had a fault of its own, which the low rate had hidden: it charged a round trip for each peer in
turn, though eight are served at once.

`slow-machines/probe_rounds.py` compares the probe with a step of `ladder-24`, in namespaces with token buckets and queues of 20 ms:

| Machines, Mbit/s, packets lost | Probe | Mbit/s in 4 s, and in 20 s | Forecast from the longer, s | Step, s |
| --- | --- | --- | --- | --- |
| 16, 100, none | Release 0.2.0, with its own step | 67, 87 | 22.4 | 28.6 |
| | One long round | 89, 95 | 17.4 | 35.3 |
| | And a round of small messages | 82, 98 | 30.7 | 35.6 |
| 16, 100, 0.5% | Release 0.2.0, with its own step | 60, 72 | 27.3 | 28.1 |
| | One long round | 77, 95 | 17.3 | 35.1 |
| 8, 300, 0.5% | And a round of small messages | 277, 284 | 12.2 | 13.1 |

The right rate made the forecast worse. That step sends 152 pieces in messages of about 128 KiB, and took 2.5 times its wire time. We guessed
packet loss, but it was the same without. The old probe's error had stood in for this cost. So the probe now times such messages too, and the forecast
charges the difference for each. That was added after seeing the first case, so only the last row tests it. Why small messages are slow
there was not found; we suspect that they overflow the short queues. These namespaces show the old rate's error only in part.
