# The fixed cost of a small call

## Problem

Through PennyLane, a new 12-qubit circuit took 150 to 240 ms a call in 0.2.0, and its arithmetic under 1 ms. A molecule's
energy from shots on 8 qubits took over 400 ms. `benchmarks/small_calls.py` has 21 forms of the two. Its current figures are in
earlier-figures/performance.md. Those below were taken on a busy machine while the changes were made, mostly once, and
scatter by up to a factor of 1.5.

We expected the planners' searches to be most of it. A log of every message between the processes showed otherwise:

| Milliseconds for 120 random gates and 23 terms | 0.2.0 | Now | Floor |
| --- | --- | --- | --- |
| PennyLane, lowering and planning, in the caller | 32 | 19, of which planning 9.5 | 6, PennyLane's own |
| Forking a job server | 32 | none | |
| Placing, in a process whose every page is first touched | 9 | 1.5 | |
| Tables | 8 | 3, partly beside the next line | |
| Forking the rank | 25 | none | |
| Orders between four processes | 8 | 7 | 1.5, one round trip |
| The first request | 35 | 1.3 | 0.3 |

So with a process between caller and arithmetic the floor is about 8 ms. Lightning takes about 12.

## New processes

| Option | Verdict |
| --- | --- |
| Run small problems in the calling process | Not built. It is a second way to run, helps only one private rank, and a crash takes the user's program with it |
| Keep the job server, and fork new ranks | Not built. By the table it leaves 60 ms, which is over the goal by itself |
| Send the plan with the request, in one round trip | Not built. It would save about 5 ms more, but the leader could no longer size the job or refuse it |
| **Keep the ranks, and leave the leader's orders as they are** | Chosen. One flag on `Halt`. Rounds of ADAPT-VQE and consecutive private runs gain too |

A rank's cache of remap schedules holds its peers' addresses, under a key that has only its own. Within one plan that is
enough. With another plan it could have been a wrong answer, so `Mesh.allocate` clears the cache. We found that by reading, and
`tests/cluster/test_kept_ranks.py` compares bits with new ranks at sizes whose vectors are shared.

A lone rank is sent steps ahead, so at the end of a run that converged it was busy and could not be kept. The leader now waits for that step.

## Each change by itself

Read from profiles and message logs before and after, not from alternating runs.

| Change | Milliseconds saved |
| --- | --- |
| Kept ranks | 105 of the 125 outside the caller |
| An operator's passes are remembered by content (`compiler/recent.py`), and no blocks are sought where a pair pass takes under 0.3 ms | 4 for a spin model, about 35 for a molecule in a sector. The two were not timed apart |
| A kept rank shares the tables of unchanged phases | 0.6 for a spin model, 3 for a molecule on average while a circuit grows |
| Tables are built while the leader still grants the room | About 3 |
| Hasty plans: the circuit as written | 6 |
| Hasty plans: no search for parities | 0.6 to 1 |
| Hasty plans: tiles as large as the state | 2 in planning, 0.5 in tables, and 0.4 in every step |
| Free memory is read only for a state of over 1 GiB | 1.4 |
| `Basis.extend` and `copy_table` written out | Not separable from the scatter. The tables are the same |

A hasty plan is chosen by size alone. Planning hastily first and properly after some calls would suit long optimisations better,
but the same call would then give other bits later. Runs never get one, since their tiles must allow more ranks.

Giving tiny conserving circuits the full vector too would have saved 5 of 16 ms for a new circuit with a gradient. We left
them their sector, since the row met its goal and a dilute sector's steps stay quicker.

## Shots

The 184 terms of H4 fall into 68 bases. Each was a round trip, and each term several of PennyLane's objects.

| Change | Milliseconds saved of about 430, or 750 with a shot vector |
| --- | --- |
| Up to 128 small requests go as one `RequestSeries` | Not timed apart here. Qiskit's 100 points fell from 279 to 48, together with the hasty tiles |
| Terms are grouped and averaged as masks (`sampled_sums.py`) | 35, and 300 with a shot vector, where PennyLane listed each term's eigenvalues for each bin |
| The gradient transform is made once | 7. Making one retries an import that fails with this JAX |
| Shifted tapes share their measurements | 180 of a gradient's 3,100 |

The savings are from profiles of the caller, and leave out its waiting.

## What is left

- The goal was a fifth of 0.2.0's time, or Lightning's. A new random circuit just meets it (5.0), and misses with a gradient (4.3) or `probs` (4.7).
  `sample` takes 1.8 times Lightning's time.
- On several ranks a tiny new circuit still gets every search: 50 ms, against 176 on two ranks and 253 on eight in 0.2.0.
- A rank spends about 1 ms of Python on each basis, which is most of a sampled energy.
- Tapes of one batch still go one by one.
- A first call takes 2 s with cached bytecode. The client imports for 0.2 s, then the agent for 0.35, and only then does the fork server begin its 1.3.
  Starting those two side by side should save the agent's share. It was not tried.
