# A run held more states on disk than the manual says

State: fixed

**Found by** an independent record of clients' requests, by a model. Release 0.4.0 has it too.

**How it showed.** Up to six states with `--save-state 1`, where four are promised, and three for two with `--save-state 3`.

**Cause.** Old files were removed only after a save, when the last three entries still name the previous state. So that stayed until the next save had been written.
Steps that save were also sent ahead of the commits that free their room.

**Fix.** The leader also removes files at the commit after which no entry names them. Once a run has a state, a request that saves is not sent ahead, and waits up to a second for the last removal.

**Cost.** A step that saves waits for the commit before it. With 16 qubits on two ranks and `--save-state 1`, a step took 78, 63 and 63 ms, and 33, 37 and 36 ms without both waits. The runs took turns, on three busy cores.

**Test.** `tests/cluster/test_requests_ahead.py::test_the_disk_holds_no_more_states_than_the_manual_says`
