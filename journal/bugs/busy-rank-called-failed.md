# A rank that was building its tables was called failed

State: fixed

**Found by** a model that ran `FciSolver` on N2 with 10 electrons in 12 orbitals, on 0.4.1.

**How it showed.** From about 3,200 angles on, each round of an undisturbed ADAPT-VQE run on one rank was followed by "rank 0 does not read its requests".
The run counted a failure and began the round's ranks again, 18 times in one CASCI.

**Cause.** A kept rank builds the next plan's tables itself, and reads nothing meanwhile. The next step carries the optimizer's state, which no longer fitted the socket's buffer,
and the job server gave each send half of `silence_s`. Any order over about 200 KB to a rank that was busy for 4 s met the same.

The tables were also five times slower than need be. A cache of 2,048 lists of pairs served sweeps with 7,000, which ask for them in turn. So it never had one, and each list was made eight times:
for two sweeps, each built twice, through a cache that builds twice.

**Fix.** The job server queues what a rank's socket does not take, and has no limit of its own. Whether a rank is stuck is left to the one rule for that, which sees that it computes.
That rule gave up after 320 s without a counter moving, which planning a large round could pass. So processor time now counts as progress while a rank builds tables, plans a round or moves orbitals (`rank/lone_work.py`).
The cache holds 16,384 lists. At 4,356 angles the tables take 1.7 s in place of 8.4, or 3.0 s with an empty cache, which then holds 16 MB.

A thread in the rank that only reads was the other option. A long call that holds Python's lock would have stopped it too.

**An independent attempt** (by a model) ran that CASCI on a crowded host, to over 5,000 angles, and no rank was called failed. A rank that spins in such work is found only after its hour.

**Test.** `test_a_job_server_does_not_wait_for_a_rank_to_read` and the others in `tests/cluster/test_busy_ranks.py`
