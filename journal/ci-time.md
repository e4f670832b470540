# Where CI's time goes

State: a whole run passed in 1,249 s before [the third round](#the-third-round), for a goal of 1,200. The second and third rounds say what is left.

CI took 42 minutes with 12 workers. With 28 workers the tests took 20 minutes and 494 core-minutes, so more workers alone could not bring all of CI under 20. Processor time had to fall.

All figures are processor-seconds, children included, on 7 virtual cores of a busy 32-core machine. They vary by a third with the neighbours' load, so compare only within a row.

## The profile

Starting Python was most of it. A trial on one machine (`files/shards/local`) cost 76 s:

| Processes | Count | Seconds |
| --- | --- | --- |
| Fork servers | 9 | 24 |
| Commands | 28 | 29 |
| Coordinators and agents | 18 | 10 |
| Ranks and job servers | 40 | 3 |

A trial on a cluster (`script/ranks/etcd/tcp`) is different. Of its 182 s, about 60 were starts. The rest went to ranks (29), etcd (22), coordinators (19), etcd's supervisors (18) and agents (9),
which commit steps as fast as they can until the last fault has struck. That is the trial's workload, so it stays.

## What each change gains

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| Bytecode is compiled by `./run`, even where Python keeps none | `status` | 0.93 | 0.60 |
| | a two-qubit `evaluate` | 8.1 | 4.7 |
| Stored kernels load without importing Numba's array code, which imports SciPy | each process that loads one | 0.25 | 0 |
| That, and their bitcode is parsed only when a new caller is compiled | loading all 78 entries | 1.16 | 0.35 |
| No garbage collection during a child's imports | the fork server's | 0.98 | 0.87 |
| Objects are frozen before Python exits (timed without the one collection that we keep) | the exit of `status` | 0.14 | 0.01 |
| Only the named command is described to Typer | `status`, under the profiler | 0.11 | not timed |
| OpenBLAS's idle threads sleep sooner (tests have one thread, so this is for users) | importing NumPy | 0.28 | 0.18 |
| Bytecode, loading and garbage collection together | a two-qubit `evaluate` | 8.1 | 3.2 |
| Trials do not run `compile_kernels` in a whole run | each call | 1.7, and a private cluster | 0 |
| User 1000 gets links to the usual kernels | the first such test | a whole compilation | 11 |
| AVX2 has one spelling, not four, and is compiled beforehand | the three dearest AVX2 tests | 109, 64, 61 | 33, 13, 3 |
| One call of pip, not three | each later call | 15 to 19 of wall time | not timed |

Whole trials gained less than single commands. The later figures were taken with 9 workers on the 7 cores, and the earlier ones with 3.

| Trial | Before | After |
| --- | --- | --- |
| `files/shards/local` | 76 | 51 |
| `script/ranks/local/auto`, in a sector | 59 | 52 |
| `script/ranks/etcd/tcp` | 182 | 175 |

About 4 s of each earlier figure was pytest's own start.

## An empty cache

Compiling cost 868 s in a fresh clone that ran 9 trials and 14 other tests on 9 workers. Kernels for the two processors were 714 s of that, and the largest one 25 s.
They are compiled once, on all cores, while the workers collect. So is the planner, for the first trials' workloads.
What is left for several processes to compile at once was 47 functions and 72 s. Before, the first two commands of a cold trial spent 25 s on that, in every worker.

A lock for each function would remove the rest. I left it out: a job server that waits for a lock looks stuck to its agent, and a paused process could hold one.

## Workers starved

Linux shares processors between sessions first, and each process of a cluster leads a session. All pytest workers shared one, and with them every node's supervisor that a test started.
Beside running clusters, a collection in that session got 30 s of processor time in 253 s. That is where many stalls came from that looked like bad luck. Each worker now has its own session.

A worker's collection cost about 30 s. The garbage collector is off meanwhile. That gain was not timed by itself.
I first also froze the imported objects. That hid every cache from a test that finds them with `gc.get_objects`, so it could no longer fail. That test now unfreezes them in its ranks, and asserts that it sees one.

## Order

xdist's work stealing gives each worker a slice of the list, so a list that is sorted by length would give all trials to the first worker. `tests/support/scheduling.py` deals the long tests to the heads of the slices.
Handing tests out one by one would also do, but every worker would then build every module's fixtures.

My first version dealt trials to all workers. But a trial costs more the longer it lasts, since its run, heartbeats and polling go on: the trial above cost 246 s, some compiling included, when crowding stretched it from 81 s to 225 s.
So over half of the workers begin with short tests. Neither that share nor the 1.25 workers for each core has been compared with others on a steady machine.

## Whole runs

Each was `.ci/run` in a fresh clone with an empty kernel cache, on 32 virtual cores. The machine became slower after the first: installing and linting took twice as long, and up to 20% of the cores' time was stolen.

| Commit | Workers that begin with trials | Installing | Lint | All | Result |
| --- | --- | --- | --- | --- | --- |
| d44d5896 | 26, beside other work | 71 s | 42 s | 19 minutes, 384 core-minutes | 4 failures, one of them [a race for a port](bugs/import-took-a-private-clusters-port.md) |
| 9594fdda | 26, beside other work | 119 s | 81 s | Ended after 16 minutes | The load reached 400, and two cases of `test_the_square_outside_the_sector` failed |
| 6cc4f142 | 18 | 136 s | 95 s | 31 minutes, 665 core-minutes | Passed |
| 99cb5829, with 670 more tests and two more large kernels | 18 | 107 s | 66 s | 32 minutes, 705 core-minutes | Passed |
| 15425983, with 490 more tests, on Debian's Python | 18, beside a little other work | 57 s | 74 s | 24 minutes, 540 core-minutes | 39 failures, 14 of them from that Python |

The two failures' traces were lost. Those cases make ranks meet very often, and took 260 s in the third run, so they probably met their guard of 300 s against hangs. It is now 900 s.
I first suspected that kernels were no longer being cached. They were. A passing run within 20 minutes has not been shown.

## The second round

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| Debian's optimised Python, not pyenv's | a loop of sets and sorts; 8,000 asyncio tasks | 0.40; 0.14 | 0.28; 0.12 |
| Tests that fork ranks have workers of their own, which never import the adapters | one fork and exit; a worker's MiB | 0.18; 637 | 0.066; 129 |
| `test_names.py` parses the sources only when it runs | every worker's collection | 1.5, and 192 MiB | 0 |
| Workers freeze what they have collected | one full garbage collection | 3.1 | not timed |
| Eight pips unpack side by side (timed with the other Python) | wall time of installing | 107 | 57 |
| A fault point that was never armed costs one system call | a rank's samples in a trial | about 4% | not timed |

Two changes followed the last whole run, so their gains are unmeasured:

- Kernels for the two processors shared a lock. Half of the cores idled for 100 s, through two tails in turn. Each platform now has its own lock.
- Forked test ranks starved in their worker's session: they had done 43% of their tests when the others had done 69%. Each now has a session.

Debian's Python, 3.11.2, exposed [a wrong value](bugs/possessive-groups-swallow-a-sign.md), and lacks `tarfile`'s filters.

**Confining a trial failed.** `script/overseers/etcd/tcp` committed 218 steps both on three cores and on one. It cost 209 s in 119 s on three, and 306 s in 319 s on one.
So such a trial burns about half a core for as long as it lasts. About 230 threads were runnable throughout the whole run, so fewer workers may cost less. That is untried.

**What is left.** Imports are about 40% of a trial's Python time, spread over NumPy, Pydantic, Numba, asyncio and X.509. etcd's supervisors are 10 to 15%, with no single hot spot.
`test_150000_controlled_phases` spends half of its lowering on other openings.

## The third round

CI had passed in 1,249 s. No whole run was made for this round, so nothing here says what the whole gains. The guess was that some costs grow with the crowd, and so hide from a profile of one test.

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| Ranks do not spin while the machine has over 1.5 runnable threads a core | ranks' processor-ms for a step of the trials' `ladder`; three ranks and nine busy loops on three cores, in turn | 38.8, 43.3, 36.3 | 35.7, 31.5, 31.7 |
| | the same steps' wall-ms | 125, 223, 117 | 78, 69, 102 |
| [etcd's supervisors](bugs/ledger-founding-starves-itself.md) start without Numba, and keep their connections | a supervisor, up to the first leader | 1.2 | 0.75 |
| That, and a session for each node of a test | wall time of founding a ledger on a crowded core | 67 | 27 |
| Polling tests read each process once, not all at every look | one look, among 560 processes | 0.012 | not timed |
| The harness reads namespaces without `pathlib` | µs for each process at each look | 10 | 1.8 |
| A replanned stored run is read in the test's process | commands | 4 a test | 1 |

The spins were switched by hand for that comparison. One pair that relied on the machine's real load, which was near the limit, showed no gain: 36.5 and 37.5.
On a crowded machine the other tests now never spin, so `test_machine_load.py` forces both ways.

**Looked at, and left.** A fork server's 1.4 s has no hot spot. A worker's collection takes 14 s, of which PennyLane's import is 6 and pytest's rewriting of assertions 4. Sharing either needs workers that are forked, or pytest's private functions.
No test compiles more than a few kernels again. Planning `scramble` at 38 qubits takes 42 s, in each worker that needs it.

## Luck

Under a load of several times the cores, `tests/cluster` failed 4 of 751 tests, and a later run a fifth. Two were races in the product
([one](bugs/cluster-down-kills-a-node-that-obeyed.md), [two](bugs/heartbeat-overtakes-a-late-report.md)). Two counted fallbacks on the real clock, and now use a clock that runs only while their event loop is idle.
In `test_a_slow_machine_is_named_and_a_spare_takes_its_place`, a rank that should have been ten times slower than the other was 1.8 times slower, and was not replaced. That test still judges by speed.
[Its stops were too short](bugs/tests-short-stops-slow-nothing.md). With longer ones both of its cases passed three runs of three, two of them at a load of 90 to 290.

[Two tests of etcd's members](bugs/tests-starved-members-miss-a-deadline.md) have missed a wait of 90 s on starved cores. A model gave each test a tenth to a seventh of one core, and timed those waits.

| Wait | Probes of 1 and 2 s, as now | Probes of 15 s | Four times the recent answers' time |
| --- | --- | --- | --- |
| The paused one of five members serves again | 76 and 86 s | 17 and 27 s | 95 s |
| The first of five serves, at their founding | 27 and 31 s | 16 and 65 s | 205 s |
| Sealed folders are given up, in the other test | 29 s, for 3.5 processor-seconds | Not tried | Not tried |

So the short probes cause most of the first wait: many time out, and each timeout drops the connections to that member. Patience that is earned by answers did not help. A long fixed limit would slow every decision beside a member that hangs, and was not taken.
In the third wait hardly a probe timed out. It is plain work, which would pass 90 s below a twenty-fifth of a core. Neither test was changed.

## Wrong guesses, and what was left

- BLAS pools cost the tests nothing, since they had one thread already. Reference runs cannot be shared, since each has the length that its trial happened to reach.
- Stored-run tests spend little on reading, and most on `resume`, which they test. Only the reading after a resume moved into the test's process.
- A fork server still needs 0.45 s to import Numba and 0.55 s for 495 modules of qshard. Typer imports Pydantic.
