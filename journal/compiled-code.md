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
