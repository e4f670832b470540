# Caching compiled kernels

## Problem

Compiling all kernels takes minutes of CPU time, and a command should reach its first step in 3 s.
On a cluster many machines start at once, often with one home folder, sometimes with different CPUs,
and any of them may lose power.

## Loading before the fork

Entry points declare one signature, so they can all be loaded before the ranks are forked. On a cold
cache they are compiled side by side in subprocesses, under one file lock. Without that, 64 ranks
would each compile the same kernels.

## Numba's cache was not enough

We began with `cache=True`. Numba notices a change in a function's own file only, so we named the
folder by a hash of the neighbouring sources. Reading `numba/core/caching.py` (0.68) then showed more:

| In Numba's cache | What would follow |
| --- | --- |
| A function's index maps each signature and CPU to the first free file number, with no lock | Two processes take the same number, and the index points at code for other types or another CPU. Our own parallel compiles share inner functions, so they could do this too |
| Files are neither synced nor checked | One that a power cut leaves empty raises at every later start, until somebody deletes the cache |
| A failed write raises | A full disk stops a machine that has just compiled all it needs |

We did not see the race happen. Two faults were our own. The hash left out files that do not mention
Numba, although kernels freeze the constants in `kernels/gates/tables.py`. And a home folder that
could not be written, as on many compute nodes, stopped the first start.

## Options

| Option | Why not |
| --- | --- |
| A folder for each CPU, and a lock round each save | Not every shared file system has locks, and damaged files would still raise |
| Cache the entry points only | The planner's compiled functions are called directly, and would race as before |
| One checked file for each result, named by everything that it depends on | Chosen |

The first two were weighed on paper. `numerics/cache.py` needs no index, so two writers of one name
write the same thing. The price is that it replaces a private attribute of Numba's dispatcher, as
finding uncached entries already did; `tests/numerics/test_cache.py` fails if that stops working.

On 24 busy cores a cold start took 35 s, and a warm import and load 2.0 s.

## When the kernels doubled

The sector's kernels brought the entries to 61, and a cold cache to 234 s of CPU time, with 38 s more for importing
in 61 subprocesses. Fourteen kernels were most of it, the largest 27 s. A client saw nothing meanwhile.

| Option | Verdict |
| --- | --- |
| Every node compiles what a job needs, when it opens the job | Not built. A spare or a joining machine would then compile in the middle of a recovery |
| A private cluster does that, and a standing node compiles everything at its start | Chosen. A molecule on one rank needs 3 of the 15 large kernels |
| One subprocess for each core, which takes names from a pipe, largest first | Chosen. It saves the imports |

Both tell a waiting client that they are compiling. That notice comes from the compiling process and not from a timer,
and it is not stored, so a run's history does not depend on the cache.

A warm start had also become 0.6 to 1.2 s longer than the release's. We blamed the loading of more kernels, and that was
one cause of three. A trace of all processes showed the others.

| Cause, in CPU seconds on busy cores | Now |
| --- | --- |
| Loading 61 entries, 0.4 to 1.0 | A private fork server is ready after the small ones, and loads the others while it has no request |
| Numba imports its whole compiler before it loads any cached function: 0.7, in the client and the fork server | Only its runtime is set up |
| The client imported Numba, through full CI and a check of the circuit, before it started the cluster | Both import it later, and a test says so |

Loading the large kernels in each job server would have been simpler, but a connection forks one for every new circuit.

## What the key must hold

Numba builds imported constants and functions into the code. Our key held the function's folder and the folders of kernels that it imports,
so [an edit in another folder of the compiler left stale code](bugs/kernel-cache-misses-imported-modules.md).

| Key | Verdict |
| --- | --- |
| All of qshard | Not built. Every edit would cost three core-minutes of compiling |
| The values that a function reads from its globals | Not built. Intrinsics are Python functions that run while compiling, and may read anything |
| The imported modules, found by parsing | Too slow for every start, we judged. A test uses a parser to check the next option |
| The imported modules, found by one regular expression | Chosen |

Imports are followed transitively, but not out of `jit.py` and `cache.py`, since nothing that those import enters compiled code.
The planner's compiled functions depend on up to about 65 files, and a kernel on about 25 at most.

We expected a slower start, and it became quicker, since the old key read a folder again for each folder that imported it.
Medians of four starts, in processor milliseconds spent on keys:

| Import | Before | Now |
| --- | --- | --- |
| The fork server | 41 | 20 |
| The planner | 20 | 9 |

One gap remains, as before. A file is hashed when the first compiled function that needs it is defined. If it was edited after this process
imported it, old values are cached under the new key. So stop qshard's processes before you upgrade it in place.

## Kernels from a peer

A replacement for a spot machine compiled for 142 s before it could help.

| Option | Verdict |
| --- | --- |
| Kernels in the package | Not built. They would be needed for every processor, Numba and Python |
| Compile only what the job needs | Not built. The largest kernel alone takes 27 s |
| The leader keeps them | Not built. A coordinator has no kernels, and would send 24 MB to every machine |
| Copy the cache of a peer that the leader names | Chosen |

The price is that code now crosses the wire, so the secret lets its holder run code on a new node. An upgrade must not widen that trust, so a file without `share_kernels` means off, and `cluster init` writes it on.
Only joined nodes are named as peers. To keep a client's owner from starting one, nodes would need a second secret, which is not built.
File names gained a hash of the platform, so a peer can choose the files of functions whose signatures nobody knows in advance.

`benchmarks.coordination.new_machine`, one run each on three crowded cores: from a node's start to its first committed step took 10.0 and 12.9 s with
an empty cache, and 8.3 and 8.6 s with a full one. The node got 242 and 246 files, and added none of its own.

## A cache for an image

Sharing is off by default, and an image's cache served only the very model of processor on which it was built, since the key holds Numba's name and features for it.
`qshard compile` builds for two fixed targets, Haswell and Skylake with AVX-512, and leaves a mark for each. A fork server that finds the mark of its instruction set takes that target's settings. It gives up tuning for its own model, which changes no bit. That cost has not been measured.

The command took 13.5 processor minutes, and wrote 52 MB. A node with only that cache then joined a waiting run, on five busy cores, and compiled nothing:

| The run | From the node's start to a commit, s |
| --- | --- |
| A circuit on 20 qubits | 3.2 |
| A molecule on 24, in its sector | 3.9, and 4.5 with the cache [mounted read-only](bugs/read-only-image-lost-its-kernels.md) |
| The same on the full vector | 9.1 |

Without a cache, a node now leaves out the large kernels if a job has no ranks. The leader could instead name the kernels, but it decodes no plan. A node that no job waits for still compiles all of them first, so that a spare never compiles during a recovery.
