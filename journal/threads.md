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

## Machines of 192 cores

We had none, nor one with several NUMA nodes. So we counted calls, tickets and serial time on real shards with four threads. What follows for 192 is an **estimate**.

| On a shard | Calls a step | Serial seconds | Microseconds a ticket |
| --- | --- | --- | --- |
| `lucj-32` on 8 ranks | 26 | 0.02 | 80 to 4,700 |
| `ladder-24` on 8 | 48 | 0.02 | 14 to 77 |
| `uccsd-mp2-34` on 32: strips | 142 | 0.07 | 7 |
| Its direct passes | 4,005 | 0.57 | 37 to 74 |

- **Strips.** A tile of six gates is small on a shard of any size. 192 threads would want a ticket every 40 ns, and a contended counter takes about 100. They now take and finish up to 16 at once. That gain is not measured.
- **Direct passes** make two or three calls a round, and each thread needs the interpreter's lock to begin one. That may be 2 ms a call, where a round's bytes take 10 ms at 44 qubits.
  So the link should hide it, but no forecast counts it. The cure would be threads that wait in native code, which we did not build.
- **Even storage** makes its tables on one thread, which the forecast counts.

**NUMA.** Threads are now dealt out to a rank's nodes, each with its scratch, since panels of 20 and more orbitals lie in memory. Each node has one queue of calls, so a late thread still holds nobody up.
We wanted each thread's part of the vectors there too, and left them interleaved. Nearly all kernels take tickets in the order of memory, so all threads would work on one node at a time.
And a tile or a panel spans all nodes unless the highest bits stay outside it. That is what a rank for each node does, so the manual recommends that.
