# Launching a job on many machines

On 512 separate machines a launch unseated the leader in two of three tries, with no fault. It sent
the plan to each machine over that machine's control connection, 410 to 440 MB in about 5 s, and its
lease ran out meanwhile.

The plan was not the only order that grew. `Open` holds the placement, and `Launch` every rank's
address and the roster, so those two grow with the square of the machines. After a restart the first
`Work` holds the optimizer's state, which for L-BFGS at 1,200 angles is about 0.6 MB. So the cure had to serve any order.

## Options

These were weighed on paper. Only the last was built.

| Option | Why not |
| --- | --- |
| Send more slowly, or renew the lease from a thread | The lease is safe, but a launch still takes the leader time in proportion to the machines, and a heartbeat still waits behind a plan |
| Machines read the plan from the ledger | It moves the same bytes to etcd, which holds the lease. Workers do not see a folder ledger |
| Ranks broadcast it over their own links | A rank is forked only after the tables are built from the plan |
| A round that spreads the bytes, and then orders that name them by hash | A round trip through all machines for each large order, and `begin` would have to wait, which steps that are ordered ahead cannot |
| **The order's hash in its place, and the agent fetches it** | Chosen. The leader stays synchronous, and the agent keeps each job's orders in turn |

Two machines fetch from the leader, and each serves four more, so 512 are five levels deep. The tree is
only a saving: a machine that is not served asks the leader. So a dead, paused or firewalled machine adds no
new kind of failure, and a site that opens no further port gets about the old launch.

A `Halt` must not wait behind a fetch from a machine that has just died, since that is when it is sent. It
overtakes, and ends the waiting orders, except a `Load`: the leader has already noted that the machine has the plan.

## Measured

`python -m benchmarks.launch_bytes`, with `ladder-20`, one run each. Bytes that leave the leader's machine
from the command to the first commit, less those of an idle cluster:

| | 6 machines | 48 machines | Ratio |
| --- | --- | --- | --- |
| d89085f | 1,512,608 | 12,695,792 | 8.4 |
| f1bd81a | 861,371 | 954,820 | 1.11 |

## What went wrong

The first rule called an order large by the size of all its copies. At 1,000 machines that takes in an
ordinary step, of which two may be on their way, while a machine keeps only the newest order of each
kind for its children. An order must now also be large by itself.

With large plans in the simulation of the leader, 6 of 60 seeds hung. We suspected a cycle of machines that wait
for each other, and then the queue. It was the simulation's own address, 127.0.0.1, which raised an
error that is no `OSError`. But it showed that a fetch could die in silence, and such an error is now logged.

## An epoch's first step

On 32 separate machines `halves-28` took 9.3 s for an epoch's first step, twice, and 8.1 to 8.8 s for
the others. The adjoint showed 1.5 to 1.7 s against 0.6. Planning the overlap takes only 0.02 s there. But each phase then compared
its pieces with all ranks, and that barrier made everyone wait for the slowest rank's H psi. All phases are now
compared at once, before the first.

## On 512 separate machines

There were three coordinators of 4 cores and 524 workers of 3 cores, with etcd and default timeouts.

**At bd8b509.** `halves-32` took 44.9, 32.6 and 25.3 s a step. The first step lost three attempts, each because one of the
130,000 links got no answer for 8 s while all were being opened. No run on 32 machines had shown that, since a link's
timeout did not grow with the number of machines. It does now (6bcfa9a). In the second step one link was 3.7 to 4.0 times
slower than the others. Its machine was first kept, and then replaced inside the step.

`halves-38` lost one attempt in the same way, and committed its step after 738.6 s: forward 8.7, H psi 207.9, adjoint 22.6,
exchange 449.0 and other 19.4. It sent 19.8 TB, and `plan` had counted 19.7. We had expected about 700 s. Against the closed form the energy was off by
1.2e-14, and the worst of 1,216 derivatives by 4.4e-16. The time left, as the command showed it, was too long by a factor of two at first, and still
3.8 minutes when under one remained.

**At eb93bf2**, on the same machines, no launch of five failed. That is too few to prove the cure, but four of about eight had failed before.

| Run of `halves-32` | Steps, s | What happened |
| --- | --- | --- |
| At once after all nodes had restarted | 64.1, 22.6, 24.6, 38.3 | A slow link was replaced after step 2. A machine was destroyed in step 4 |
| After a probe | 19.9, 18.2, 18.7, 16.0 | Nothing |

Energies and gradient norms have the same bits in all three runs. The destroyed machine was given up after 9 s of silence, new ranks ran 1.4 s later, and
their attempt took 19.8 s. We did not find out why the first of all steps spent 42 s in exchange.

Plain sockets moved two rounds of 511 MiB a machine in 20 to 26 s. The machines drifted apart between the rounds (26 to 100 MiB/s), so only the sum means anything.
