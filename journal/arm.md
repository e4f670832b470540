# Stored runs on an emulated ARM

## Question

ARM machines have the cheapest quick links. Does a run that x86-64 stored go on there with the same bits?

## Method

Python 3.11 and the pinned wheels for aarch64 ran under qemu-user 10.2, as a Neoverse N1. `qshard resume --ranks 2` took stored trainings of `tests/compat` to their last step, with kernels compiled under the emulator. Each result was then compared on x86-64 with the recorded bits of the release that stored it.

## Result

**All 30 runs that ended in the time that we had have the recorded bits,** of 39 that could be tried. We took them in the order of `tests/compat/runs.py`, the oldest first. None is of format 7, so the grid and lent psi are untested there.
The source was that of 0.5.0 before its last fixes. This is no real ARM processor: it says nothing about speed, or about the order of memory accesses between threads.

## What failed

- Debian 12's qemu 7.2 refuses `PR_SET_CHILD_SUBREAPER`, so no agent started. Without that call, job servers cannot reap their ranks. Setting it outside the emulator served the agent, but not the servers that it forks.
- Compiling took most of the time: 50 minutes for the first run on a crowded machine, and under a minute for a run that needed no new kernel.
