# Pinning stored runs

## Problem

A run must resume with its bits under every later release. Nothing checked that. Every test of bits
compared today's code with itself, and the one stored run in the tests held the literal bytes `problem`
and `plan`. Plan classes were stored under their Python names, just before a round of renames.

## Options

| Option | For | Against |
| --- | --- | --- |
| Check out the old release in the tests, and let it write the runs (the audit's `upgrade.py`) | Any problem, at any size | Needs git history and the old release's dependencies for ever. CI never ran it |
| Record hashes of today's plans | Tiny | Forbids a better planner, and shows nothing about reading |
| Store real runs, with what the release got when it went on | Independent of the planner. It is what users have on their disks | Only small problems |

We store runs: 12 directories and two clusters, 2 MB. The tests reach them through the command line
and MessagePack, so they survived the moves of nearly every module without an edit.

Each kind of pass needed its own input, and a test asserts that all are there:

- Electron passes need 13 axes and six double excitations a qubit. The bundled water has 12 qubits. That is
  also why no fault trial had reached one.
- Fixed lanes need more than 21 axes and a state outside any sector. That run has 22 qubits and stores no
  amplitudes.
- A gate streams only if it flips more qubits than a shard holds: 8 qubits on 4 ranks.

## Clusters

A dump of etcd's keys would be small and portable, but users upgrade a member's files, with the witness
files beside them. So the archive holds the folders of four nodes that were killed just after step 66. Its
three logs of 64 MB are nearly all zeros, and it packs to 226 kB. Members know each other by port, so the test
runs in a network namespace. A member recognises a copy by an inode's change time, so the test writes that
stamp anew. Otherwise it would test a restore from a backup, and not an upgrade.

## A run's identity

A run was known by the hash of its encoded problem, so a new field would have made the same `train` refuse
every existing run. We first set `omit_defaults` on each class. That failed twice. It leaves out a circuit's
empty list of parameters, which changes old hashes. And msgspec 0.23 ignores it for classes that are stored as
arrays: a gate has all seven items although its class had the option. Now, if the hashes differ, the client
decodes the stored problem and encodes it again with today's classes. Equal hashes cost nothing more.

`solve` also stores a hash of its settings, and those are not stored in full. There a setting that was added
later counts only if it is not at its default.

## The specification is tested

`tests/compat/specification.py` computes with a plan by docs/formats.md alone, in 150 lines of NumPy. It gives the
stored energies of nine runs to 1e-11, and the state between two passes of an interrupted simulation.

## Pinning release 0.2.0

Seventeen trainings, two simulations and two clusters hold every kind of pass of format 2. Which kernel H gets
depends on the size and the rank count, so the inputs were found by trial: blocks for opposite spins need 16 qubits on 2
ranks if complex, and we took 22 on 4 for the real ones. Random conserving circuits often lost their sector on the way through
our own OpenQASM writer and reader, so the inputs keep only the gates that survive that.

The ADAPT-VQE runs showed at once what the fixed circuits could not. A run that grows is planned anew in each round, so
a better planner changes its bits although no kernel has changed. A plan now records its planner's version, and grows by that one's rules.
The pinned runs were too small to show that the choice of blocks had changed too. Comparing the plans that both releases
grow, for 20 to 28 qubits on 1 to 8 ranks, showed it in 4 of 14 cases, and the old choice was kept for them.
Such runs now [ask for a new plan](one-planner.md) instead.

## Pinning release 0.4.0

Rotated bases, strips, estimates and unequal shares begin at sizes whose files would take many megabytes. So `tests/compat/forcing` lowers those limits in every process while a run is stored.
Nothing is forced when a test goes on with it. The clusters lost power inside a step that has a saved position. A script made all of it again until the release, and was then removed.

Lists of the wanted passes, written for each format, had missed two kinds that 0.3.0 already stored: `LocalSpinPass` and `SubtileGroups`. `test_stored_kinds.py` now walks the stored types instead.
It fails for a record that is in no run, and for a field that no run sets, unless that is on its list of known gaps.

## Pinning release 0.5.0

Five trainings, a CASSCF, two simulations, eight runs that programs began and three clusters hold format 7, in about 4 MB. Each training has several of the new things, since each costs four tests.
The third cluster is a store in a folder. Its `reserve` of 16 MiB does not pack, and is left out: a store makes it again.

A run that starts from a stored state names that state's run by its full path. No earlier run held a path, and one from the machine that stored it would open nowhere else.
A cluster knows runs by name, but would have hidden the form that users of folders have. So `tests/compat/programs.py` stores and continues these runs in a mount namespace, at `/mnt`.
An evolution's steps are its times, so it is stored with a rank held in a later step, and interrupted.

Seven new fields are in no run, and are on the list of known gaps. Most last only while a fault is being handled, as an audit's doubt does.
The test of the specification had never met a phase with a space in its name.
