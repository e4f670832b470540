# Release 0.5.0 on separate machines

## Is the gain over 0.4.1 real?

The [timings on limited links](speed-over-0.4.1.md#limited-links) shared their cores, and gained 1.23 where their bytes promised 1.92. Only machines with cores and links of their own can say which is true.

We time both releases in turn on 32 machines, three times each: `su2-linear-28`, `lucj-32` and `uccsd-34` with random angles, and `uccsd-mp2-32` after 20 steps of L-BFGS.
The links are tunnels that use the machines' own cores, so each machine gets four. To end in time, each workload has its own 32 machines and a coordinator: 528 cores for about 25 minutes, or 220 core-hours.
One machine of 32 cores first trains the angles, in about 3 core-hours.

## Are the new passes right at full size?

Kept states, the grid and the store have only met states of one machine's size. We repeat the [entangled state of 38 qubits](large-runs-0.4.0.md), whose energy and derivatives ffsim gives exactly, with the whole cluster in a bucket.
One machine is destroyed in mid-step, and later every machine that has led. The state needs 32 machines of 12 GiB, and kept states need more. With spares and the bucket's server, we allow 150 cores for 30 minutes, or 75 core-hours.

## Does a job scale?

The brief's case has 512 machines. We keep the shards' size, go from 32 machines to as many as can be had, and time the step, the launch, and the way from a loss to the next commit.
The largest cluster also gives a new [table of where the time goes](where-the-time-goes.md). With 512 machines of two cores, 25 minutes cost 430 core-hours.
