# A simulation's last audit accused a sound machine

State: fixed

**Found by** [the independent record](../record-0.5.0.md) of etcd. A review of the design, by a model, found the cause.

**How it showed.** `simulate --run` of several stages failed with "their rehearsals differ" whenever its machines held unequal numbers of ranks, such as 2, 1 and 1. A sound machine was often set aside, and the stored doubt made every later call fail. Sound ready spares on such machines stayed untested.

**Cause.** In a rehearsal the ranks of one machine traded real rows, and all others got made-up ones. So a rank's hash depended on its neighbours, which change when the ring of machines turns.

**Fix.** A rehearsal makes up every other rank, and is scheduled as for one rank a machine. Only the real proof now tests shared memory.
A simulation with that doubt of release 0.5.0 is computed again by the same call. Auditing its stored state again would be cheaper, but the doubt may have been right, and the faulty machine drained since.

**Test.** `tests/rank/test_rehearsal.py`: `test_a_rehearsal_does_not_depend_on_which_ranks_share_a_machine`. `tests/cluster/test_debts_and_doubts.py`: `test_a_simulation_that_release_0_5_0_doubted_without_ground_is_computed_again`
