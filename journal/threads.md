# Threads share out tickets inside one kernel call

## Problem

Starting a kernel on 32 Python threads and waiting for them takes 0.32 ms (measured, empty kernel).
A step has one or two hundred passes, and a 16-qubit step should take about 10 ms.

## Options

- One dispatch for each pass: 30 to 60 ms of pure overhead a step.
- Numba's `prange`: it brings a thread pool that must not be used before a fork, and gives no signal
  of progress from inside a long pass.
- Barriers inside the kernel: every thread must arrive, so one descheduled thread stalls the rest.
- Tickets: one counter numbers the tiles of many passes, and a second counts finished ones. A thread
  that takes a ticket of a later pass waits until all earlier tickets are finished.

## Choice

Tickets (`kernels/team.py`). Only a thread that holds work is ever waited for, so late threads just
join in. The count of finished tickets is also the progress signal that tells a busy rank from a
stuck one.
