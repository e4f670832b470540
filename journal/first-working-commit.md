# The first commit that does the whole job

`883a414799b8cc617568bf734ce509a59f480997` is the first commit on which we ran

    qshard train circuit.qasm hamiltonian.txt.gz --params params.txt --ranks 8 --steps 50 --run runs/first

to its end on the 24-qubit `ladder` workload: eight processes, tiled vector kernels, a manifest at
every step. Later versions are measured against it. It took about 1.3 s a step on a 32-core machine
that was busy with other work; [release-figures.md](release-figures.md) has it timed properly.

The commits just before it failed on this very command while passing their tests. A heartbeat
listed the ranks that were waiting in a dict with integer keys, which the encoder refused, and it is
sent only when a step outlasts a heartbeat. No small test's step did.
