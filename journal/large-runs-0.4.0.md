# Two questions that one machine cannot answer

## Is the rotated H psi right at full size, also when machines go in mid-step?

Every check above 34 qubits used a dilute state, or one that nearly factorises. Such a state hides a wrong sign or index in a shard that carries
no weight. A fully entangled state of 38 qubits, one UCJ layer with near-random orbital rotations, has 8.5e9 complex amplitudes in its sector,
so its indices pass 32 bits. Its two vectors take 254 GiB, twice what our machine has. ffsim gives its energy without a state, and JAX every derivative.

The smallest cluster is 32 machines of 12 GiB. The real state of 40 qubits needs 64, and would show no other mechanism.
We add three spares and three coordinators of one core: 108 cores. `plan` forecasts 3.9 min a step at 1.4 Gbit/s, and a notice of 92 s.
With set-up and one step done twice, that is about 30 minutes, or 55 core-hours.

The run uses SGD at a rate of 1/16, so that the change of the parameters gives each derivative to 7e-15. Two machines are withdrawn in step 1,
and one is destroyed in step 2. Both steps are compared with ffsim.

### Answer: yes

The run was at 4fad084a, on virtual EPYC machines with etcd and default timeouts. Their traffic went through tunnels that use the machines' own cores, and the probe found 0.99 Gbit/s.
The plan's H psi was rotated. Each step sent 886 GiB, where `plan` had counted 890.

| Step | Faults | Seconds | Error of the energy | Worst of 1,137 derivatives |
| --- | --- | --- | --- | --- |
| 1 | Two machines withdrawn with 300 s of notice, one in the forward sweep and one in H psi | 405, with no retry | 4.8e-14 | 3.2e-14 |
| 2 | One machine destroyed in H psi, 97 s into the step | 507, with one retry | 3.6e-15 | 3.5e-14 |
| 3 | None | 326 | not checked | not checked |

The median derivative is 7.5e-3. The cluster cost 45 core-hours.

- Both moves ended in H psi, and paused the ranks for 29 and 27 s. The first was done 52 s after its notice, and the second 155 s after its own, most likely because it had to wait for the first and for a long pass or remap.
  `plan` had asked for 92 s at 1.4 Gbit/s, for one machine at a time. So a cloud's 120 s would have been too short for the second machine on these links.
- The destroyed machine was given up after 13 s, and a spare's rank started 0.3 s later. No position had been saved, so the step began again.
- The undisturbed step took 1.4 times the forecast, on links with 0.7 of the rate that we had guessed and cores of speed 0.82.

## Does a job run on 1,000 separate machines?

The most so far is 512. Stand-ins have shown that one leader serves 4,000, but they share a kernel, and open no links to each other.
Open are the launch, when each rank calls up to 996 others, the time of a commit, the loss of a tenth of the machines, and the loss of the leader.
The state is small, and the bits must be those of a twin on one machine.

Nothing under 1,000 machines answers this. With one core each they cost 17 core-hours a minute, so we allow 25 minutes with their start, or 420 core-hours.

**We could not have them:** no more than 500 machines were available, which is fewer than have already run a job. So this question stays open.

A narrower one can be answered. Do 1,000 real nodes, each with a rank and its own TCP links, launch, commit and survive those losses with the twin's bits?
Their processes need about 600 GiB, five times our machine. We put four nodes on each of 250 machines with 2 cores, and the coordinators on three more.
That is 506 cores for about 20 minutes, or 170 core-hours. The times will be those of half a core a node.

### Answer to the narrower question: yes

`ladder-24` trained with `--ranks 1000 --transport tcp` at 4fad084a, with etcd and default timeouts. The coordinators had 2 cores each. Each figure is from one run.

| What | Measured |
| --- | --- |
| 1,000 nodes join | Within 10 s of the first |
| From the command to 1,000 running ranks | 227 s, nearly all of it compiling kernels on a new kind of processor, and the probe. The ranks then started in 2.6 s |
| Later launches of 896 to 995 ranks | 1.6 to 1.9 s |
| A step with its commit | 21.6 s for the first, on 1,000 ranks. Undisturbed ones took 9 to 17 s on 896 to 995. We did not time the commit by itself; the client had each step within 0.3 s of its record's time |
| 25 machines with 100 nodes are destroyed | Named after 9 s, 900 ranks running after 14 s, the next commit after 37 s. One retry, and no other node was lost |
| The leader's machine is destroyed | A new leader after 6 s, 896 ranks running after 14 s, the next commit after 30 s. The ranks were just being restarted without a slow machine, so this cost a retry |

All 11 energies and gradient norms, and the last parameters, optimizer state and state digest (`b1b6b200dfbfef33`), equal those of a twin with two ranks on one Xeon.
The first energy is within 1.4e-14 of the workload's reference. The cluster cost 107 core-hours, a quarter of it for compiling.

What we had not expected:

- We brought kernels compiled on the first cluster, but these machines had a newer processor, so all compiled at once. Sharing kernels cannot help when no node has them.
- Only the first step ran on all 1,000 ranks. Some tunnels were three to six times slower than the rest, so five nodes were set aside, and the job chose 512 ranks, which it forecast to be quicker.
  It was right, at 9.6 s against 16, though both forecasts were five times too short: four nodes shared two cores and a link. We gave `--min-ranks 850` to keep the job large.
