# An audit from outside

The audit was written apart from the code, and uses only the command line and the public Python
functions. Its oracle is Qiskit's gate matrices applied by NumPy, with an adjoint of its own. It
shares nothing with qshard's reference simulator or with `faultlab`. The scripts are in
[audit/](audit):

```sh
journal/audit/repeat.sh FOLDER 70000 150          # all checks: a new folder, a seed, seconds
journal/audit/newcomer.sh . /tmp/new 0,1 demo         # or wheel, or git
```

## What is promised, and what checks it

Numbers are those of [the promises](../docs/promises.md).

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
