# A defective machine that joined a simulation early gave wrong amplitudes

State: fixed

**Found by** independent testing of [the test of a new machine](ranks-defect-in-h-psi-passes-rehearsal.md), by a model.

**How it showed.** A machine with wrong angles replaced a lost one after the first stage. It passed its proof, and the amplitudes were wrong.

**Cause.** The proof repeated the circuit's first stages, which leave most shards empty. The rehearsal ran the two passes beside the first remap, and so left out every kernel that only other passes use. We guessed that those two might also skip all tiles of a late rank, but a test of that passed without the fix.

**Fix.** A simulation of several stages first runs one late stage on made-up amplitudes, and commits the digest. That is its proof from then on. The amplitudes follow from their logical indices, so any number of ranks gives the same digest. They are zero where the plan counts on zeros, and their seed is a hash of the start and of all angles. A rehearsal runs the remap before that stage, and the last pass with each kernel.

We had thought that a proof must be work that the run does anyway, and so that no early one could exist. Running every pass on a thin slice was the other idea. But a small shard with a long circuit cannot be sliced, and would outlast a notice again.

**Cost.** One more stage and one more commit at the start: of the stages at which the state is fullest and which have the most kernels, the shortest. With only two stages that can be most of the circuit. A restart on new machines repeats one stage, where it repeated up to three. A plan of one stage, as for one rank, has no trial and no proof.

**Test.** `tests/rank/test_trial_stage.py`, `tests/rank/test_rehearsal.py` and `tests/cluster/test_defective_machines.py::test_a_simulation_tests_a_machine_that_joins_it`.
