# Telling dead, stuck and busy apart, and whom to blame

## Problem

A step may take 10 ms or ten minutes, on cores that are 30 times oversubscribed. A silent machine
must cost under 15 s. And a cut between two ranks leaves both looking healthy.

## Detection

No deadline on a step can serve both ends of that range, and one learned from earlier steps is wrong
after each change of placement. So each kind of fault has evidence of its own:

| Fault | Evidence |
| --- | --- |
| Dead process | Its socket closes |
| Paused rank | `waitid` says that it is stopped |
| Silent machine | No heartbeat from an agent, which does no arithmetic |
| Cut link | The kernel gets no acknowledgement, which a busy peer's kernel still sends |
| Anything else | No counter of tiles, chunks or bytes moves on any machine, and no rank is runnable |

A rank that waits for a slow one shows no progress for minutes, so only the whole job can be stalled,
never one rank. Runnable ranks slow that clock 40-fold but do not stop it, because a spinning thread
is runnable too. Each stall doubles the limit for that step, so a false alarm cannot repeat for ever.

From the fault to the commit of the retried step, with default timeouts: five nodes in network
namespaces, ten ranks, three tries each on a busy machine (`failure-detection/measure.py`).

| Fault | Directory: median, worst | etcd: median, worst |
| --- | --- | --- |
| Killed rank | 0.7, 0.8 s | 0.6, 0.7 s |
| Paused rank | 4.0, 4.0 s | 3.8, 4.0 s |
| Unplugged machine | 7.8, 7.8 s | 7.8, 7.8 s |
| Frozen leader's machine | 6.9, 7.7 s | 7.6, 8.5 s |
| Unplugged leader's machine | 7.4, 7.5 s | 8.0, 8.3 s |
| Lasting one-way cut (one try) | 16.7 s | 16.8 s |

No alarm was raised by 256 ranks on 16 busy cores, or by a step of 281 s with four ranks on one core.

The cut takes two attempts, since the first cannot be told from a passing fault.

## Blame

Retrying on the same machines never gets past a lasting fault, so failures give strikes. Crashes are
forgiven by good steps; otherwise any long run would set every machine aside in the end. Corruption
is forgiven only by time.

A wrong norm is a sum over all ranks and names nobody. Checking each rank's own norm round every pass
would name the rank, but costs trips through memory in every step. Instead half of the suspects are
left out in turn. In a simulation that finds one machine in 512 within 12 failed attempts. It assumes
one culprit, needs room for the state on fewer machines, and clears a machine that fails at random
one time in twenty.

## Wrong guesses

- *The machine that most reports name is at fault.* When one rank fails, its machine's ranks are
  killed and all their peers report them. Which end of a cut got the votes varied, and setting one
  aside took three attempts (24 s on separate machines). Now the first report names the two ends,
  and the votes only order them.
- *Each failed attempt is a new fault.* A power loss broke a link, and then lost the machine. That
  made two strikes, and set it aside. The loss now takes back the link's strikes.
- *If the job needs machines that are set aside, use them all.* The fault harness set one machine
  aside, healed it, and broke another. The broken one was then used in all 21 attempts and the run
  failed. They now come back one by one, first the one that failed longest ago.
