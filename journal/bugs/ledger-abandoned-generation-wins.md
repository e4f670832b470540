# A generation that never had a quorum outranked the logs that had gone on

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** One member wrote a proposed generation to its disk and crashed. The others confirmed 20 more steps.
After a power cut all three waited, and `sole-survivor` on the member that qshard named dropped those steps.

**Cause.** Generations were ranked by the number on a disk, whether or not anything had been written in them.

**Fix.** A disk counts as the generation that wrote its last entry. A proposal is numbered above all that were entered,
and holds only while the newest usable log is the one that it starts from. If a disk has entered a higher generation
than was used, all go on in a fresh one, since it may have voted there. Stored abandoned generations heal the same way.
The message for clients and `--offline` share the ranking.

**Test.** `tests/storage/etcd/test_every_interleaving.py`,
`tests/storage/etcd/test_generations.py::test_a_released_folder_is_named_by_the_generation_that_wrote_it_and_by_its_members`. The first visits
every order of decisions over a model of Raft with three members, within a budget of faults, with a crash after every
write. It also checks that it fails under the old ranking. Its supervisors see each other's present state, not a stale
one. The finder's two scripts need a generation that begins by itself, which no longer happens, so they cannot reach
their trigger. These tests replace them.

**Later.** [Importing into a new generation](../ledger-generations.md) replaced this fix, and the tests named here replaced its own.
