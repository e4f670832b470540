# One kind of durable job

## Problem

Release 0.3.0 had a job class for training, with ADAPT-VQE as branches in it, another for `simulate --run`, and a third copy of the
training's decisions in the solver for small spaces. The leader tested for `TrainingJob` eight times, told a run's kind by whether it
had an optimizer, and inherited no simulation. ADAPT's first commit had touched 38 source files. Eigensolvers, several states, optimised
orbitals and a position inside a step were all to come.

## Design

A kind is a generator of asks and commits over a record: [the manual](../docs/internals/jobs.md) has the result. Only this one was built.
The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Coroutines that call `job.ask` and `job.commit` | Each kind would own a loop again, and the solver for small spaces would need an event loop |
| Two pure functions, from record to request and from answer to record | What the ranks hold (the optimizer, an unsaved stage, Lanczos vectors) is not in the record. A generator keeps that for as long as the ranks live |
| `manifest` and `growth` inside `data`, and `saved` among the other vectors | The format promises that names never change, and `status` prints the manifest. Old runs would need a real migration, where now two fields are derived |
| All vectors of a save in one attempt | With an attempt each, shard files and their removal are unchanged, and a Davidson basis vector need be written only once |
| Kinds found through entry points | Only a test would use that. It adds its row through `sitecustomize` |
| A simulation that outlives its client | The manual says that closing the command ends it. So the `Simulate` call stays, with a handler that knows no kind |

## Cost

The review expected about 350 lines less. `src/` grew by about 355. The three job classes shared less than it seemed, so their
decisions moved and did not shrink. The interface (`procedure.py`, `kinds.py`, `advance.py`) is 215 new lines, and the record's new fields
and the ranks' `Operate` are most of the rest. A new kind now takes one file: the test's has 66 lines.

Release 0.3.0 and this code trained 10 qubits, and ran water's ADAPT-VQE in the calling process. All parameters had the same bits.
The machine was crowded, so that six alternating pairs differed by up to a factor of two, either way. Three pairs that ran at the same time on the same cores were steadier.

| Milliseconds | Release 0.3.0 | Procedures |
| --- | --- | --- |
| A step on 1 rank, median of 1,500 | 1.70, 1.62, 1.72 | 1.75, 1.69, 1.78 |
| A step on 3 ranks, median of 500 | 9.38, 9.50, 9.54 | 9.50, 9.73, 9.50 |
| The whole run in the calling process | 19.0, 19.6, 19.0 | 21.1, 21.5, 20.8 |

The last row pays for manifests that nobody stores. Afterwards some copies were taken out of each commit. The machine was by then too crowded to show whether that closed the gap.

## What went wrong

- When the pool has nothing to give, a round now goes on with the same ranks, where it used to start new ones. At first it did not send
  the optimizer again, although a step that had been sent ahead had moved it on. The leader's check of the ranks' parameters caught that.
- Seed 9126 of the simulation stopped reaching its fault. The port was suspected, but a trace of the random draws showed that the cause
  was a client's new fetch of a growing run's plan. In release 0.3.0 that test also passed without the guard that it was for. Forced scenarios replace it.

## Left for the kinds that need it

- A new leader adopts only the ranks of a `Step`. Other kinds go back to their last save.
- A simulation's position goes back when its files are lost or it is planned again. No other kind's does.
