# The tracer could end a run, and its table misread faults

State: fixed

**Found by** an independent attempt (by a model) to break both, before any release had them.

| How it showed | Fix |
| --- | --- |
| A folder for traces that took no write ended the run | The rank warns once, and goes on |
| A URL as the folder, on one node, would fail every job that met that node | The node refuses to start |
| The files grew without bound, perhaps on the ledger's disk | A rank keeps two files of about 4 MiB |
| A rank that was stopped for 3 s had been "sending" | A late look with no processor time counts as *frozen* |
| One line that was cut short made the whole folder unreadable | It is named and left out, and each record begins a new line |
| Ranks of different attempts at a step were mixed, and the time lost between them did not show | Records carry their request's ticket, and a heading gives the gap before it |
| A slow rank whose peers' waits were all short was not listed, and a handover did not show | The rank that computed longest is listed, and the heading counts ranks that moved |
| With several states, all sweeps after the first counted as its last phase | A phase that comes again gets a row of its own |
| A spectrum and ADAPT-VQE start their ranks again for each new plan, which the table explained as a fault | Records carry their plan's hash. A single launch for another plan, or after the probe, counts as planned |
| Every request got two tables: 1,300 lines for a small CASSCF | Only the four longest of each run and kind do. Any sign of a fault still gets a line, and the last table sums all requests, gaps and launches |
| The natural gradient got two rows for each product with the metric | Phases after the twelfth share a row |

**Cause.** Both were written for one measurement, of clean steps with one state.

**Test.** `tests/benchmarks/test_step_table.py`
