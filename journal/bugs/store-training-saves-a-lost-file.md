# A training committed a save whose file was already lost, and said nothing

State: fixed

**Found by** independent testing of the store, by a model.

**How it showed.** A machine and its disk were lost while the final save was being copied. The run ended `done` with a shard missing, and that save could replace a whole one. `solve`, ADAPT-VQE and repairs did the same.

**Cause.** Only the kinds of run that load their vectors treated a file that was lost before its copy as a failure.

**Fix.** No commit names such a file (`DurableJob._without_lost_save`). A training's step is committed beside the earlier save, with a notice, and new ranks compute its state and save it. Any other commit fails the attempt.

Failing a training's attempt too was considered and not built. It would cost the whole step instead of a forward sweep, and a checkpoint from after the write would lead to the same lost files again.

The simulation relied on the bug. In a third of its problems the stand-in ranks never wrote the files that they reported, and those runs had to end `done`. With the fix they gave up after 25 attempts. Their files are now written, and vanish from all disks once the ledger names them. The seeds and the judge are unchanged.
The new timing also showed that `test_rare_events_break_no_promise` met lost positions only by chance: 3 in 25 seeds before, and 1 afterwards. It forced damaged ones. It now forces and counts each kind, with the same seeds and limit.

**Test.** `tests/cluster/test_whole_saves.py`: `test_a_training_keeps_its_step_and_saves_again_if_a_new_file_is_lost`
