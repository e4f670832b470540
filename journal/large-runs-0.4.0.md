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

## Does a job run on 1,000 separate machines?

The most so far is 512. Stand-ins have shown that one leader serves 4,000, but they share a kernel, and open no links to each other.
Open are the launch, when each rank calls up to 996 others, the time of a commit, the loss of a tenth of the machines, and the loss of the leader.
The state is small, and the bits must be those of a twin on one machine.

Nothing under 1,000 machines answers this. With one core each they cost 17 core-hours a minute, so we allow 25 minutes with their start, or 420 core-hours.

**We could not have them:** no more than 500 machines were available, which is fewer than have already run a job. So this question stays open.

A narrower one can be answered. Do 1,000 real nodes, each with a rank and its own TCP links, launch, commit and survive those losses with the twin's bits?
Their processes need about 600 GiB, five times our machine. We put four nodes on each of 250 machines with 2 cores, and the coordinators on three more.
That is 506 cores for about 20 minutes, or 170 core-hours. The times will be those of half a core a node.
