# An audit from outside

The audit was written apart from the code, and uses only the command line and the public Python
functions. Its oracle is Qiskit's gate matrices applied by NumPy, with an adjoint of its own. It
shares nothing with qshard's reference simulator or with `faultlab`. Its scripts
were in `journal/audit/` up to `efa06bf`, where the commands on this page still work:

```sh
journal/audit/repeat.sh FOLDER 70000 150          # all checks: a new folder, a seed, seconds
journal/audit/newcomer.sh . /tmp/new 0,1 demo         # or wheel, or git
```

## Where the scripts went

Scripts that nobody runs rot. These printed "ok" or "FAIL" for a person to read, CI ran none of them, and
`upgrade.py` was the only check across releases. They also held a second rig of namespaces and faults, about
1,700 lines, whose faults `faultlab` mostly had as well. Keeping both would have doubled each change to the
protocol. What made the audit independent was its oracle and its checker, not its way of killing processes.

| Scripts | Now |
| --- | --- |
| `oracle.py`, `problems.py`, `answers.py`, `moving.py`, `wide.py`, `exported.py`, `extremes.py`, `interface.py` | Tests in `tests/oracle`, with fixed seeds and an option for others |
| `upgrade.py`, `stored.py` | `tests/compat`, on stored files instead of an old checkout ([stored-runs.md](stored-runs.md)) |
| `recorder.py`, `checker.py` | `benchmarks/recovery`. A test has them judge a cluster that `faultlab` strikes |
| The rig, and `chaos`, `storm`, `members`, `deletion`, `folders`, `guests`, `late`, `losses`, `patience`, `memory`, `newcomer` | Deleted |

## What is promised, and what checks it

Numbers are those of [the promises](../docs/reference/promises.md).

| Promise | Script | How |
| --- | --- | --- |
| 1, 2: right to 1e-10 on any ranks and layout | `answers.py` | 1 to 20 qubits, 1 to 8 ranks, both transports. Problems that just meet or miss a fast path: angles 1e-16 to 1e-5 from a quarter turn, an excitation with one string spoiled, one gate that leaves the sector, transpiled circuits, molecules with stray or missing terms in four encodings, nonlinear and shared parameters, no gates |
| 1, in the kernels for large states | `wide.py` | Molecules of 22 and 24 qubits, on circuits that factor into two scattered halves |
| 1, at the edges | `extremes.py`, `exported.py` | 3,000 half turns, operators scaled by 1e-20 to 1e7, rounded matrices, PennyLane's own device, Qiskit's exports |
| 3: wider than a shard | `answers.py` | Full-width strings on shards of 2^6. Index bits above 31 were not audited |
| 4, 5, 7, 9, 10: saved once, in spite of failures | `chaos.py` | SIGKILL, SIGTERM and SIGSTOP at random times to any process, several, a tree or all, with default timeouts. Three runs, three evaluating threads and a poller share the cluster. Every evaluation has new parameters, so a stale or crossed answer would show |
| 5, 6, 11, 14: disks, too few ranks, secrets | `losses.py` | Two machines go with their disks, the cluster returns below `--min-ranks`, a client has another secret |
| 6, 9: never a mixture | `folders.py`, `extremes.py` | A folder is copied, removed or replaced under a running command. Four commands race for one run. Ctrl-C in a Python session |
| 8: same bits | `moving.py` | The problems of `answers.py`, trained while moving between 1 and 13 ranks, against a twin. Then `analyze` against the oracle |
| 12: memory | `memory.py` | Peak of every process at 26 qubits, against `plan` |
| 13: flat over 20,000 steps | | Not audited, but for processes left behind. `faultlab` has it |
| Keys, flags, exit codes, bad input | `interface.py` | Adam and SGD also against their textbook forms |
| Installation | `newcomer.sh` | A fresh clone, a wheel and a git URL, each with an empty environment, home and cache |

The recorded values of public input files were also compared through the command line. Those files are
not in this repository, so neither is that script.

## What was found

No amplitude, energy or gradient of an accepted, finite result was wrong, and no failure cost a step or a
bit. The faults were all at the edges.

| Fault | Cause | Fix |
| --- | --- | --- |
| `1e30 [Z0]` gave exit code 0 and a null energy. With a gradient, `1e12` was retried 21 times as damage | Exact sums end at 2^68, and the checks square H psi | Operators above a total of 1e10 are refused |
| With `ry(1e12 * a)`, L-BFGS said "converged" after one step | The same limit made a product NaN | Derivatives above 5e9 are refused in training |
| After `rm -rf RUN` and a new start there, a forgotten command could commit into the new run | An entry's number was checked, but not whose log it was | A writer checks its previous entry, and a new epoch checks the inputs |
| That command could also adopt the new run, and report its energy | It submitted again by name alone | It sends the inputs' hashes too |
| `--optimizer sgd` had momentum 0.9 | It shared Adam's default | The default is 0 |
| Closed standard output gave a traceback, and closed standard error mixed messages into `--json` | | They become `/dev/null` |
| A run's path that is not UTF-8, or a read-only cache, gave a traceback | | Both are handled |
| A user's `random.py` in the current folder could be imported while compiling (found by reading) | No `-P` | Added |
| Every fault test failed on a machine without `nft` | The sandbox read `PATH` before the tests had fetched it | It reads it later |
| The README said that the demo trains LiH | It trains water | README |

The first problem generator was too weak: most gradients came out as exactly 0, since random Pauli
strings rarely connect the few basis states of a shallow circuit. It now draws terms from the state.

## Changes to fault tests

Each was read against what it replaced.

| Change | As strict? |
| --- | --- |
| `back_up` removes an earlier copy first | Stricter. `cp -a` had nested the new copy inside the old one, so a later restore was not the disk that was meant |
| `free_ports` keeps a UDP claim | Yes. It only keeps other tests off a port |
| The full-disk shard test | Stricter. It still shows a half-written file, and now also that the room comes back and an earlier save is intact |
| The woken command watches before it is paused | Yes. It must still be fenced and match its twin, and the new command's steps are now counted. Its `silence_s` of 600 removes the path on which the client reconnects, which `two-commands` covers with defaults |
| `StandingCluster.start` waits for the port | Yes. No limit of the product or of a test changed |
| A stopped run's client must exit with 1, and the doctored code became 2 | No: nothing showed that a client that gave up with 1 is caught. Such a record was added |
| Any trial passed with an observation in place of a conclusion | No. Now only the simulation trial does |
| An unknown exit code counted as 0 | No. It is an error again |
| Swap faults armed both remaps and streams | No: a script could pass with no fault in a remap. The audit missed this, and a code review restored it |
| The overwriting mutant also removes the new check of the previous entry | Yes. It must still be caught by promise 4 |
| Soaks pass over a point that a job never reaches | Yes. Those are not counted, and scripts still demand each point |

## Results

The first pass ran on commits 5de1200 to 8531324. The repeat ran on aa71fa8, after the last fix, with new
seeds. Both shared a 32-core machine with other work, at load averages of several hundred.

| | First pass | Repeat |
| --- | --- | --- |
| Problems compared with the oracle, all within 1e-10 | 3,620 | 671, worst 1.7e-11 |
| Molecules of 22 and 24 qubits | 149 | 12 |
| Moved runs with their twin's bits | 327 | 108 |
| Random signals, on a local run and on directory and etcd clusters | 173 | 96 |
| Reported steps that were lost or changed | 0 | 0 of 3,879 |
| Wrong evaluations among those asked during the signals | 0 | 0 of 27 |
| Checks of the interface and of bad input | the faults above | 138 passed |
| Other scripted checks, public files included | the faults above | 208 passed |
| Largest process at 26 qubits on 8 ranks (vectors 256 MiB, forecast 636) | 395 MiB | 393 MiB |
| On two cores: installing, the first `./run demo`, the second | 57, 80 and 4 s | 149, 82 and 3 s |
| Wheel and git URL | trained | trained |

One script of the repeat was ended by hand, and logged as failed. Qiskit's transpiler had spent minutes on
seed 73013, before qshard was called. The seeds after it were then run, and passed.

One more fix followed, 216e2a5, and all of `repeat.sh` (seed 80000, 60 s) ran to its end on it with no failure:
203 problems, 7 wide molecules, 41 moved runs, 138 interface checks, and 40 random signals that lost or changed
none of 1,680 reported steps and 9 evaluations. `newcomer.sh`, the public files and `tests/faults` were not part of
this pass, and it cut no link, so it did not exercise the longer silence that the fix allows. By reading, the fix
changes only when a link is given up and loosens no test, but `stall_s` still ends an attempt sooner once every
rank is idle.

## What is left

- All nodes shared one machine and one kernel. Partitions and power cuts were not audited here.
- The oracle's widest entangled state has 20 qubits.
- A constant angle below 1e-15 was dropped without a budget. [odd-circuits.md](odd-circuits.md) gave it one.
- A command whose folder was replaced can still leave shard files or a history page there before it is fenced.
- Files in UTF-16 or Latin-1 are refused with a clear message, not read.

## Second audit: many machines

After 0.1.0 came remaps in pieces, several links a peer, guest shards, patience that grows with the step,
and changes to recovery. One command, run as root, tests a checkout's last commit. All its parts together
should take about 45 minutes, and any can be named alone:

```sh
journal/audit/storms.sh CHECKOUT FOLDER SEED [upgrade guests 16 molecule patience 64 256]
```

**Every figure here is from network namespaces on one 32-core machine, not from separate machines.** Each
namespace has its own node, data folder and rank. Three are coordinators with etcd, and timeouts are the
defaults. A hub routes all traffic, and cuts by dropping packets silently.

`recorder.py` keeps what four clients send and get back: one trains, one watches, and two ask for the run's
and the cluster's status every second. `checker.py` judges that record against a twin, which ran undisturbed
in shared memory. Both use only the standard library and the command line, so they work on real machines too.

| Promise | Checked by | How |
| --- | --- | --- |
| 4, 5, 7, 9: each step once, and never lost | `checker.py` | Steps are told in order, and equal the ledger's in every field. No status is behind a step told before it was asked for |
| 4, 6: whole manifests | `checker.py` | Each one read has every shard, of one attempt, with digests that add up and its own step's energy |
| 2, 8: the twin's bits | `checker.py` | Every energy and gradient norm. The last parameters, optimizer state and digest. Samples on fewer ranks |
| 7, 10: it goes on by itself | `checker.py` | A commit within 180 s of each fault, and a recorded failure for each retried step |
| 11: never quietly degraded | `checker.py` | Each change to fewer ranks is told and recorded, with its number |
| One leader a term, and exit codes | `checker.py` | From clients' answers and nodes' logs |
| 1, 6, 8 with guests | `guests.py` | Files are read by [formats.md](../docs/internals/formats.md) alone and compared with Qiskit. Guests' files are altered, cut, removed and swapped. Half-done simulations move between 1 and 8 ranks |
| Silences are borne as long as the step has run | `patience.py` | 11 s of silence 17 s into a step must cost no attempt. A lasting silence must, and a death at once |
| Stored runs survive an upgrade | `upgrade.py` | 0.1.0 is killed after 66 steps with stored amplitudes, in a run directory and with both ledgers, and computes the twins |
| Not checked again | | 12 to 14, full disks, lost unsynced writes, and etcd's witnesses of a rolled-back disk |

The checker can fail. Each time, it must also reject 24 doctored copies of the record. Two broken copies of
the product were run as well, and each failed just the checks that it should: one changed the last bit of
Adam's moments in a recovery, and one told a step again after reconnecting.

### Results

No step was lost, repeated or changed by a bit, and every storm passed all 13 checks.

| Storm | Commit | Seed of faults | Qubits | Steps | Median step | Faults | Terms | Fewest ranks | Manifests read, with guests | Most links to a peer |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 nodes | 0225cc7 | 1601 | 25, complex | 350 | 0.67 s | 39 | 14 | 11 | 222, 155 | 4 |
| 64 nodes | 91cb778 | 6464 | 24 | 112 | 1.43 s | 15 | 8 | 59 | 39, 35 | 1 |
| 256 nodes | b017d38 | 25856 | 22 | 150 | 1.24 s | 19 | 8 | 251 | 111, 77 | 1 |
| 8 nodes, H12 with LUCJ | b017d38 | 808 | 24 | 51 | 1.16 s | 6 | 4 | 3 | 45, 26 | 6 |

The `overlap` faults fire at a fault point that is reached only while a remap goes in pieces. All six fired:
five on 16 nodes, in all three phases, and one in the molecule. The 256 nodes made their first commit 27 s
after the rig began, and used 39 GiB. They had the machine to themselves, with their folders in memory, so
`fsync` cost nothing. The 16 and 64 shared 16 cores with other work, at load averages of 60 to 260.

Seconds from the fault until ranks ran again, and until the next commit, as median / worst. A fault lasts
3 to 22 s. One that was borne ended no attempt, and counts only towards the commit. `mute` and `deaf` are
one-way cuts, `silent` is a death behind a cut, and `emptied` comes back without its disk. `several` kills
the leader and two nodes, cuts a third and pauses a fourth. `all-killed` includes the time switched off.

| Fault | 16: count | running | commit | 64: count | running | commit | 256: count | running | commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `all-killed` | 2 | 13.5 / 14.0 | 15.4 / 16.9 | 1 | 58.9 | 61.4 | | |  |
| `leader-cut` | 2 | 7.3 / 7.5 | 9.0 / 9.5 | 1 | 19.9 | 23.2 | 1 | 7.4 | 9.9 |
| `leader-deaf` | 2 | 8.9 / 9.4 | 9.8 / 10.7 | 1 | 24.9 | 27.4 | 1 | 7.9 | 10.5 |
| `leader-emptied` | 1 | 3.6 | 4.2 | | | | 1 | 3.8 | 7.4 |
| `leader-killed` | 2 | 2.4 / 2.5 | 3.8 / 4.2 | 1 | 3.9 | 6.5 | 1 | 2.9 | 5.8 |
| `leader-mute` | 2 | 8.1 | 8.0 / 8.9 | 1 | 7.7 | 10.5 | 1 | 8.4 | 11.0 |
| `leader-paused` | 2 | 7.5 / 8.0 | 8.9 / 9.1 | 1 | 8.6 | 11.7 | 1 | 8.8 | 11.2 |
| `link-cut` | 1 | borne | 7.1 | 1 | 11.5 | 13.6 | 1 | 11.4 | 14.6 |
| `link-one-way` | 2 | 11.0 / 11.1 | 12.4 / 13.1 | | | | | |  |
| `node-cut` | 1 | 7.5 | 9.1 | 1 | 7.9 | 10.5 | 1 | 8.1 | 11.3 |
| `node-deaf` | 1 | borne | 6.9 | 1 | borne | 4.0 | 1 | borne | 8.0 |
| `node-emptied` | 2 | 2.2 | 3.2 / 3.6 | | | | 1 | 2.8 | 6.4 |
| `node-killed` | 3 | 2.2 / 2.4 | 3.4 / 5.1 | 2 | 2.8 / 3.0 | 5.2 / 5.3 | 2 | 2.8 / 3.2 | 5.8 / 6.8 |
| `node-mute` | 1 | borne | 6.9 | 1 | 8.2 | 11.7 | 1 | 8.0 | 11.1 |
| `node-paused` | 2 | 7.9 / 8.2 | 9.0 / 9.2 | 1 | 8.3 | 11.3 | 1 | 8.0 | 11.1 |
| `node-silent` | 2 | 7.2 / 7.4 | 8.2 / 8.6 | | | | 1 | 7.9 | 11.4 |
| `overlap-damage` | 1 | 0.2 | 0.8 | | | | | |  |
| `overlap-kill` | 2 | 0.2 | 1.4 / 1.7 | | | | | |  |
| `overlap-pause` | 2 | 3.5 / 3.7 | 4.6 / 5.2 | | | | | |  |
| `rank-killed` | 1 | 0.4 | 1.7 | | | | 1 | 0.8 | 4.2 |
| `rank-paused` | 2 | 3.4 / 3.5 | 4.4 / 4.5 | | | | 1 | 4.0 | 6.4 |
| `several` | 1 | 2.3 | 3.7 | 1 | 4.2 | 6.8 | 1 | 8.8 | 13.0 |
| `standby-killed` | 2 | 2.3 | 3.8 / 3.9 | 1 | 2.5 | 4.5 | 1 | 2.4 | 5.6 |
| **All** | 39 | 3.6 / 14.0 | 6.9 / 16.9 | 15 | 8.1 / 58.9 | 10.5 / 61.4 | 19 | 7.7 / 11.4 | 9.9 / 14.6 |

On 64 nodes, `leader-cut` and `leader-deaf` struck before the coordinator of the previous fault was back, so
etcd had no majority until the cut ended.

| Other part | Commit, seed | Outcome |
| --- | --- | --- |
| `upgrade.py` | 0225cc7, 12 | All 21 checks passed |
| `guests.py` | 91cb778, 11 | All 50 passed. Stored states were within 1e-16 of Qiskit's, up to a global phase |
| `patience.py` | 91cb778, 5000 | All five silences were borne, the leader's too, and the 11 steps had the twin's bits |
| Its last two faults alone, with no twin | b017d38, 5000 | A death was acted on in 0.1 s, and a lasting cut after 16.6 s |

One fault was found. After `verify --repair`, `status --json` named shard files that had been removed.
90fd02e fixed it, and `guests.py` checks it.

The audit had faults of its own. On one machine a forward pass was placed without guests, so the first test
of restoring them restored none; its own check for guests showed that. A returning machine restarted the
step in `patience.py`, which then gave up a cut after 7 s and passed; the machine now stays away, and the
time has a lower bound. Its steps were twice too short for an idle machine, so its circuit was made deeper.

### Changes to fault tests since 0.1.0

| Change | As strict? |
| --- | --- |
| In the rolled-back disk test, the client listens before the nodes start (90fd02e) | Yes. It gives the client more time, but the promise is about a client that is waiting all along. Assertions and `regroup_s` are the same |
| `StandingCluster.start` waits until every agent has dialled (355f35c) | Yes. No limit or assertion changed. Tests no longer meet a late first start by accident |
| Mutants are mounted by `edit_product` | Yes. The code only moved |
| A first start without a member expects `AWAIT_FOUNDERS` | Yes. It must still wait |

## The repeat after the last fixes

It ran on b1a77ef, found faults, and ran again with the same seeds after their fix, 37c7514. The seeds
were fixed beforehand: 90000 for `repeat.sh` (60 s), 91000 for the parts above, and 92000 for three new
scripts. The parts ran side by side in namespaces on one machine, at load averages of 50 to 220.

| New part of `storms.sh` | What it does |
| --- | --- |
| `deletion-etcd`, `deletion-directory` | `qshard delete` meets a leader that sleeps or dies, a node that sleeps, or a lost answer. A new run then takes the name, and must keep its files and its twin's bits |
| `members` | One to three etcd members are killed or paused under a recorded run. Then a disk is rolled back while the newest member is away and the third lags: under its running node, with only nodes as witnesses, and with only clients. Nothing may be committed until the newest returns |
| `late` | Up to three ranks at a time are held for up to 1.5 s, 60 times: plainly, with guests, and with 64 KiB socket buffers. No attempt may end |

| Fault found | Cause | Fix |
| --- | --- | --- |
| One `delete` removed two runs, on both ledgers. Its answer was lost, another client trained a new run of the name, and the call was repeated | The call carried only the name | 37c7514: it carries the run's creation time, as `stop` does |
| A run went back from step 213 to 171 in spite of five witnesses. The member that returned then made no quorum | A member whose files were rolled back under its running node still claimed the entries that it had seen there | 37c7514: such files count as restored from a copy |
| Files that went back by two segments of etcd's log were still trusted. Only the restart was shown, not a loss | Only files that were still there counted towards the highest position | dced989 |

| On 37c7514 | Outcome |
| --- | --- |
| `repeat.sh` | 63 problems, 1 wide molecule, 12 moved runs and 290 other checks passed. 15 random signals lost or changed none of 980 reported steps and 9 evaluations. On b1a77ef it had passed with 138 problems, 4 molecules, 27 moved runs and 26 signals |
| `upgrade`, `guests` | All 21 and all 50 passed |
| `deletion-etcd`, `deletion-directory` | All 19 passed on each |
| `16` | 182 steps, 23 faults, 8 terms. The next commit came after 6.0 s in the median, and 12.3 s at worst |
| `members` | 391 steps, 14 faults, 4 terms |
| `late` | 104 steps, 62 faults. At most 20 MiB lay unread at a held rank |
| `patience` | All five silences were borne. A death was acted on in 0.1 s |
| `molecule` | 197 steps, 24 faults, 7 terms, on as few as 3 of 8 ranks |

Each recorded run passed all 13 checks against its twin. After the last fix, dced989, these passed again:
`members` (470 steps, 14 faults), `16` (291 steps, 24 faults), `deletion-etcd`, `upgrade`, and the case of the
two segments. The other parts were not repeated on it.

Three tests were changed.

- `test_a_killed_member_whose_files_go_back_meanwhile_waits` now expects a wait that no timeout ends. That is
  stricter: it passed on b1a77ef before, and now fails there.
- In `molecule`, the two faults in a remap with pieces never fired, which failed the part. On all eight ranks
  that plan's remaps go whole, at b017d38 too. The part now takes another machine away first, with the same
  seed and problem. The first form of this change could take the very machine that was to be struck.
- The checker then failed that record on a tie: two spin mirrors were equal to 2e-17, and only one fitted among the
  16 largest amplitudes. The twin is now asked for the run's 16 by index, and the sorted sizes must agree too.
  A 25th doctored record has one sign flipped. The same record was judged again, and passed.

### Records from separate machines

These were made apart from the audit, which only judged them. The first two twins ran on one machine, at dced989.

| Run | Commit | Outcome |
| --- | --- | --- |
| `ladder`, 20 qubits, 256 ranks on 255 machines | 37c7514 | All 13 checks passed: 56 steps of 7.1 s, 9 faults, 8 terms |
| The same on 159 machines | a8e0c5f | 49 steps and 5 faults, with the twin's bits. For lack of time the twin moved to 4 ranks early on, so the check that it was undisturbed failed. All else passed |
| `ladder`, 34 qubits, 64 ranks, a machine lost in step 2 of 2 | a8e0c5f | Energies, gradient norms, all 1,190 parameters, Adam's moments and the state's digest have the twin's bits. That twin ran at 6039a6d, and was not calm: it began on 61 ranks, and retried step 2 |

| Fault, among 256 ranks | Seconds until ranks ran again | Until the next commit |
| --- | --- | --- |
| A rank is killed | 0.8 | 7.2 |
| A node loses power | 3.5 | 14.3 |
| The leader is killed | 3.8 | 14.8 |
| The leader loses power | 5.4 | 16.1 |
| A node is paused | 8.0 | 16.7 |
| The leader is paused | 8.7 | 19.6 |
| A node is cut one way | 10.6 | 19.7 |
| Two machines are lost for good | 11.1 | 20.4 |
| A node is cut off | 11.8 | 23.0 |

Cuts count from their beginning, and took 3 to 5 s to reach all machines.

Not checked: the `64` and `256` parts, `newcomer.sh`, promise 13, full disks, lost unsynced writes, five etcd
members, a site's etcd, a rollback of a machine's memory with its disk, and a repeated `stop`. Eight ranks
cannot fill a kernel's socket memory, so `late` shows that flow control is safe, but not that it is enough.

## Third audit: shared clusters, adoption and ADAPT-VQE

Sharing, adoption, the replacement of slow machines and ADAPT-VQE were written side by side, so this audit
aimed at where they meet. It has its own workloads, NumPy oracle, recorder and checker, and takes only the
network namespaces from `faultlab`. All five nodes, with two slots each, shared one machine at load averages
of 30 to 400.

Four clients each train a run, look at it, delete it and use its name again, through the command line or Python.
A run is stopped, extended, watched, analysed, submitted twice or resumed on other ranks, at one of three priorities.
There are 19 kinds: Adam, SGD, SPSA and the default BFGS, five of ADAPT-VQE, full and sector storage, 1 to 10
ranks and 10 to 22 qubits. Beside them run evaluations at new parameters, simulations, sweeps, private runs,
a poller and an operator who drains nodes. Two lanes of faults strike ranks, job servers, agents, etcd, links and whole
machines. A leader is killed or paused at any time or at a commit, growth or deletion, also twice in a row.

| Promise | Checked as |
| --- | --- |
| 1, 15 | Each evaluation's energy and one derivative, and each simulation's amplitudes, against the oracle. The undisturbed runs' energies against it, or against Qiskit for circuits that qshard built |
| 4, 5, 9 | Steps are told in order, and are in the history with the same commit time. No status is behind a step told before it. Each growth is recorded once |
| 6 | Each status and analysis belongs to one committed step, and `verify` passes |
| 7, 10 | Every call ends, with no traceback. Only an outage, a refusal with numbers, or the drain of an absent node may fail |
| 8 | Every step, the parameters, optimizer state, plan and digest have the undisturbed run's bits |
| 11 | No step has fewer than `--min-ranks`, or fewer ranks without a notice |
| 12, 13 | No status shows a machine overbooked, and no process is left at the end |
| `stop`, `drain`, `delete` | No commit, rank or run is seen after the call has returned |

The checker rejects 20 falsified copies of a record, each under the right promise.

### What broke

No answer was wrong, and no step was lost or changed. Each fault has a regression test.

| Fault | Found by | Cause |
| --- | --- | --- |
| A machine of two slots ran four ranks | The record | A request that failed on lent slots lost the loan and kept the slots. A run that was extended while it lent did not wait either |
| A run and a request that each lost a machine waited for each other for ever | A random model of the allocation, with failures | Each held room that the other needed. A request now gives its room up before it waits |
| Rank 0's machine was set aside for a slow link, again and again, with no fault | The record: 20 of 21 replacements hit a sound machine | In steps of 20 ms, sending time is mostly delayed acknowledgements, and rank 0's links carried fewer bytes in more time. A link now counts from 0.1 s a step |
| `verify` failed when a node died under it | The record | It was not asked again |
| `solve` refused its own run, begun in Python with `pool_gain=0` | The record | 0 and 0.0 hashed differently |
| A new leader gave up a long step 0.5 s after taking over | A test that failed once | It judged the work at stake by the other machines' own parts, which had ended early |
| `drain` returned during a change of leader while ranks still worked, and the new leader threw their step away | Reading | Until the adoption a job showed no machines |
| `drain` denied a living node just after a change of leader | Reading | It had not joined yet |
| ADAPT-VQE went on with fewer ranks and no notice | Reading | A shortage that began with a round was taken for a repeat of a much earlier one |
| A replaced leader answered `stop` with success, and told a watcher that the run was interrupted | Reading | It did not check its lead for a run that it never had |

Three failures had been left unexplained.

| Failure | Cause |
| --- | --- |
| `test_an_agent_that_dies_after_a_long_start_is_waited_for` hung | It killed the oldest agent under the test process. After `test_forks` that is the adapters' cluster, so it hangs every time in that order. `test_each_service_is_replaced` and the endurance test chose their processes in the same way |
| The test of a drained machine hung | It waited for a failure that adoption had removed |
| The trial `restart/line-search` failed | Its record was found. A rebase removed a kernel's module while the trial compiled. Its bits were right, and six more runs under load passed |

### Changes to fault tests since 0.1.0's audit

| Change | As strict? |
| --- | --- |
| The silent leader's test had `silence_s` of 600 | No: the silence was no longer over any limit. It now lasts 1.05 `silence_s`, with the slow rank on the leader's machine and on another. Both cases failed until the product was fixed |
| The checker took an adoption for any fault's abort | No. It now does so only for faults of the leader |
| `test_each_service_is_replaced` struck the fork server, which no longer has ranks | No. It strikes the job server too |
| `test_channel` under TLS | No: one flipped bit, and no lost or replayed message. It now has those, and 29 flips |
| `restart/growth` lost its kills after an epoch and a commit | No. They are back |
| A simulation between overlapped remaps is `complex`, not `uccsd` | Yes. `uccsd` still passes, but no longer overlaps there |
| Evaluations of priority -1, streams in a sector's Hamiltonian, the exchange tests, the checksum mutant, both copies of a ledger entry, `test_member`, `test_rejoin`, `test_standing`, `test_silence`, `kill-while-reproducing`, etcd's flipped bits, the ranks and storage that were defaults, the retired sector pass | Yes, or they follow a documented change of the promise |

### Results

| | Before and between the fixes | Repeat, on 4bf57c3 |
| --- | --- | --- |
| Audits of 150 to 180 s | 7 | 4, one with the default timeouts |
| Faults | 256 | 189 |
| Runs, all with the undisturbed run's bits | 134 | 82 |
| Committed steps | 22,074 | 14,806 |
| Adoptions, displacements, growths | 78, 66, 783 | 51, 44, 527 |
| Evaluations and simulations, sweeps | 424, 21 | 199, 17 |
| Violations | 11 | 1 |

That one was a traceback in the log of a woken leader, from a submission whose client had left. It is now one line.
Two more audits ran after that fix, on 41db5a3, one on each ledger: 97 faults, 52 runs, 8,064 steps and no violation.

The naming of slow links is only partly mended. With one machine's ranks stopped for four fifths of the time,
3 of 5 replacements in the repeat still hit a sound machine, that of rank 0, for its link. That costs time and no bits.

Not checked: separate machines, a real power cut, full ledger disks, promises 3, 14 and 16, the order in which
priorities run, and the real memory of ranks that keep their pages. A leader that sleeps just before it discards
an old round's plan can still remove that plan from a later run with the same name and problem.

## Fourth audit: names, repeated requests and target states

A new recorder used the public Python functions on four nodes with three coordinators, on each ledger. Two clients each owned a
name, and trained, read, deleted and reused it. Two more fought over one name, which a fifth kept stopping and deleting. The jobs
were two on the full vector, one on a sector, and ADAPT-VQE. A third of the replies to changes were dropped. Each step that a client
was told had to have the undisturbed run's bits, and at the end no file of any run could be left.

| Six records of 80 to 150 s, four of them after the fixes | |
| --- | --- |
| Leaders frozen or killed, nodes down or frozen, ranks stopped briefly | 131 |
| Lost replies; damaged histories | 1,059; 119 |
| Trainings asked for; deletions asked for; steps told | 1,310; 448; 24,819 |
| Violations | 0 |

Runs of 0.2.0 resumed with their bits, and were deleted with a node down and replaced, on both ledgers.

| What broke | Cause | Fix |
| --- | --- | --- |
| A sleeping command replaced the committed steps of a backup that had been put in its folder's place. 0.2.0 refused that | Identities replaced the check of the previous entry, but a copy has the same identity. Only the name's log was held open, and the run's own was reached by its path | The run's own folders are held open too |
| Values under the `#` header of NumPy's `savetxt` went to the wrong parameters | The names were skipped as a comment | A comment that lists the circuit's parameters is the header |
| XYZ files with "coordinates in a.u.", `units=nm`, a charge in JSON, or a flag before the position were misread in silence | The comment's spellings were unknown, and the flag was taken for x | They are read, or refused |

L-BFGS claimed no false convergence on 20 problems, with scales from 1e-30 to 1e9, large constants and penalties, and stretched
angles; SciPy's BFGS went on from each result. `FciSolver` was within 0.01 mHa on 11 molecules and 9 Hubbard rings. For a quartet of H3 it was
PySCF's `fix_spin_` that ended 0.96 hartree high, so the comparison is with Sz = 3/2.

| Change to a fault test since 0.2.0 | As strict? |
| --- | --- |
| The disk bound was doubled for the pages' copies | No: all other growth got twice the room. The earlier bound is back, and each copy must have its page's size |
| A writer whose folder was removed may get `UnavailableError` | Not quite. Its next epoch must now be fenced, as in the two tests of late pages |
| A repair is compared in the qubits' order, not file by file | For the amplitudes. It again demands that no other attempt's files stay |
| The deleted log, whose late deletion moved to `test_names`; `of_run=1`; the mutants; the silent leader; the drained machine; `tests/compat` | Yes |

Not checked: separate machines, partitions, power cuts, full disks, damaged pages in etcd, and active spaces above six orbitals.

## Fifth audit: one irrep, tapering, busy links and kept ranks

Storage of one irrep, tapered vectors, the limit on bytes in flight and whole remaps had no independent check. Loaded starts,
rebuilt blocks, overlaps, kept ranks and the leader's list of runs were written during the audit, and were added to it.

The audit has its own workloads, recorder and checker, and takes only the namespaces from `faultlab`. The checker imports nothing of qshard. A molecule's values come
from gates applied to PySCF's CI matrix, and a spin model's from Qiskit Aer, with gradients from Qulacs. Qiskit also reads the circuits that ADAPT-VQE exports. Those oracles were first
compared with each other. A *twin* is the same command without a cluster or faults.

| Load | Clients, all at once on five nodes |
| --- | --- |
| Many | Three train: N2, water and NH2 on irreps of 14 to 24 qubits, tapered XYZ and QAOA circuits, and ADAPT-VQE with three pools. They use 3 to 16 ranks and all four optimizers. One evaluates and simulates, and one polls |
| Large | One trains states of 94 and 134 MB, an irrep of 28 qubits and a tapered vector of 24. One evaluates, and one polls |
| New | Two train starts of 12 to 400 determinants, transpiled circuits and ADAPT-VQE, some without `--cluster`. Four ask for overlaps and for circuits that never recur, also through Qiskit's `Estimator`. One trains, lists and deletes a run of one name over and over |

Faults are drawn from a shuffled list: killed, paused, slow and emptied machines, all killed at once, killed and paused leaders and other processes, cuts in one direction and both, lost replies and packets,
killed clients, and the fault points in remaps, memory, saves, commits, growths, deletions and recovery. Only a fault that struck is counted. About half of the records have the default timeouts.

| Promise | Checked as |
| --- | --- |
| 1, 2, 15 | Every evaluation, amplitude and overlap, and each run's last energy, against the oracle. Also last gradient norms, and some variances and statuses |
| 4, 5, 9 | Steps are told in order, and are in the history once with the same commit time. Neither `status` nor `cluster status` is behind a step told before it, and no deleted run is listed |
| 6 | Each run's last shard files are decoded by [formats.md](../docs/internals/formats.md) alone, and compared with the oracle up to a global phase. Padding is zero. `verify` fails only after a disk was lost, and then repairs. Altered, short and swapped files are named, and a changed start is refused |
| 7, 10 | Every run ends. A command fails only if no leader answers it during a fault, and never after it was told a step. Nothing hangs for 300 s or prints a traceback |
| 8 | Every energy and gradient norm, and the last parameters, optimizer state, plan and digest, have the twin's bits |
| 11, 12, 13 | No step is below `--min-ranks`, or on fewer ranks without a notice. No machine is overbooked, and no process is left |

The checker rejects 21 falsified copies of a record, each under the right promise. It also rejects a copy of the product that changes the last bit of the optimizer's vectors in a recovery.

### Reaching the new paths

Three of them are not reached by simply running a job, and the first attempts missed them. Two lines of logging in the sandbox's copy of the product showed that.

| Path | How it was reached |
| --- | --- |
| Both spins split | The planner chose it for one of twelve cases. So some clients, and their twins, plan with a copy that considers only such splits. The nodes are unchanged |
| The limit in flight | Links of 600 Mbit/s with 1% loss. The ranks then logged limits of 0.5 to 0.8 MB |
| Whole remaps in place of pieces | Never by itself, even with one core a machine: the pieces were too small to be timed. The sandbox's copy times smaller ones, and picks whole or pieces from the last digits of the measurement, so that they alternate |

### Results

No promise was broken in any record. The largest error was 6e-12, in `analyze`.

| Commit | Where | Records | Faults | Steps | Evaluations |
| --- | --- | --- | --- | --- | --- |
| 576682d | Namespaces, many and large | 7 | 243 | 6,400 | 674 |
| 576682d | Six virtual machines of two cores, many and large | 2 | 27 | 5,126 | 426 |
| 4e5352e, 81875cd | Namespaces, new | 2 | 226 | 5,446 | 5,334 |
| d990e3f | Namespaces, new and large | 3 | 180 | 1,352 | 1,466 |
| 16f6687, the repeat after the last change | Namespaces, all three | 3 | 113 | 2,036 | 1,113 |

The last two commits differ only in the defaults of `solve` and in the reader of determinants. The repeat added a routed circuit with its permuted Hamiltonian, and 15 CI matrices of 28 qubits, which are read in pieces while ranks are killed.

The virtual machines lost power twelve times, which drops unsynced writes; nine of those hit all five nodes. The leader was destroyed with its disk, and replaced. Twelve runs had shard files there, and `verify` named and repaired them.

The audit had two faults of its own. Its poller read a manifest wrongly, so the first two records have no statuses. And it demanded equal bits of equal evaluations, which is not promised:
from its first gradient on, a `Connection` uses the plan with two vectors, and an energy then changed in its last bit. Evaluations are now compared within one plan.

### Two tests that failed

**The mutant without memory checks gave no wrong value on an irrep.** We suspected padding, or a row that kernels skip. It was neither. The fault point damaged the double a third of the way into a rank's vector, and a sector's
vector ends in 64 spare doubles. On two of four ranks the shards were at most 24 of 88 doubles, so the damage lay behind them. The sound product still reported it, since the check after the adjoint sums the whole vector, and that hid the mistake in the scripts.
The point now chooses among the shards' doubles (19c5e4e), and the unchanged test passes.

**`slow/cores/one` replaced the slow machine after six steps, not five.** A step went from 2.1 to 4.8 s, nearly all of it in exchange, but only arithmetic counted as delay: the notice said that it "could take 4.16 s". 1a6f26c counts the time to move bytes too.

| Commit | `cores/one` | `cores/all` | `link/one` | `link/all` |
| --- | --- | --- | --- | --- |
| 576682d | Failed: 6 slow steps | Passed | Passed | Passed |
| 4e5352e | Failed: 2 slow steps, but later ones took 2.13 s against 1.93 s before, just over the limit of 1.1 times | Passed | | |
| d990e3f | Passed: 3 slow steps, and 1.01 times | | | |

No trial ran twice on one commit, and an empty cell was not run. No fix lies between the last two rows, so the second failure is probably noise: its steps scattered from 1.8 to 2.5 s. The trials of cores had cores of their own, on a machine whose others were loaded, with load averages of up to 80 in the second row.

### Changes to tests

| Change | As strict? |
| --- | --- |
| `test_molecular_plans`: 256 ranks for the split (4, 4), and 2.2 MiB for every plan | No, and the old test was right: the planner had changed. That plan sends half as much, but can no longer be cut finer, so its fullest rank holds 1.24 times the mean and not 1.01. The bound of 2 MiB is back for the other six. The 256 stay, since a whole plan for 256 ranks that we tried could still be placed on 1,024 |
| `wide` has 24 qubits on an irrep | Yes. With 20, its forward sweep has no remap in pieces to strike |
| The frozen node of `test_rollback` may report later entries | Yes, since 7b381e5: only if its file shows that it learned of some. It must still wait, and lose nothing |
| The three tests of 4e1ac26 | Yes. One named runs that format 2 never stored, and two had races in their set-up. No assertion or bound changed |
| `faultlab` on irreps and tapered vectors | Yes. The twenty workloads of the other storages are the same to the byte. The checker takes an irrep's row widths from the manifest, so there it shows only that shards fit together; this audit decoded them |
| The simulation's ranks may be kept; the storage tests without `RunList` | Yes |

Not checked: promises 3, 14 and 16, the real memory of ranks, 20,000 steps, a full ledger disk, more than five nodes or 18 ranks, states over 134 MB, and whole remaps chosen by the product's own rule.
The virtual machines ran only the first commit, and their shard files were decoded only for the small runs.

## Sixth audit: generations and durable jobs

Five nodes ran in network namespaces, each on an ext4 image, so that a power cut dropped all that was not synced. Up to eight clients trained, grew circuits, simulated, evaluated and gave orders.
A checker that shares no code with `faultlab` compared their record with undisturbed twins, bit for bit, and with NumPy. It caught nine of nine doctored records.

| Commit | Ledger | Records | Faults | Requests | Step reports |
| --- | --- | --- | --- | --- | --- |
| b4d5218e | etcd | 3 | 63 | 2,195 | 6,542 |
| b4d5218e | directory | 1 | 19 | 1,801 | 6,227 |
| 62883a5b | etcd | 2 | 22 | 513 | 1,599 |
| 9594fdda | etcd | 2 | 28 | 927 | 481 |

The faults were kills, pauses, cuts (17 one-way), power cuts (19 during the start after another), and old or empty disks. No value was wrong and no step was lost.
The last row is thin, since kernels were compiled for much of it. No signal hit a single rank: ranks died only with their parents or nodes.
A script also rolled back all three members and let the ledger fork. The alarm, an import under kills, a restore at other ports, the owner token and `cluster import` did as documented.

One promise broke at 9594fdda, without harm to a result: a node printed a traceback from `Channel.__init__`, which asked a closed TLS transport for its address.
Not checked: damaged data, full disks, `sole-survivor`, resizing, five members and `--offline`.
