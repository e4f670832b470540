# A handover left the step's saved shards behind, and the run ended done without them

State: fixed

**Found by** independent testing of long steps on several machines, by a model.

**How it showed.** Without shared storage, a node got SIGTERM in a step that saves. The notice said that no work was lost, the node ended 2 s later, and the run ended `done`. `verify` found that node's shards missing.

**Cause.** Shards are written after the forward sweep, but were copied only at the commit. A handover moved no files, and a node was asked to stay only for files that the ledger names. The commit was then [silent](store-training-saves-a-lost-file.md).

**Fix.** A handover has the leaver's new shards copied to its successor while the step goes on (`Homes.hand_on`), and the node stays meanwhile. A commit whose writer has gone looks for such copies, and reads them against the hashes in the answer.

Two other ways were considered and not built. Keeping the node until the commit fails whenever the step outlasts the notice. The successor cannot write the shards itself, since the backward sweep has changed its vector.

**Test.** `tests/cluster/test_whole_saves.py`: `test_a_machine_with_notice_hands_on_what_the_step_has_saved`
