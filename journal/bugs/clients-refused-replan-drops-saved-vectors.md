# A replan that was refused for its ranks threw the saved vectors away

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** A search was saved at step 40. `resume --replan --ranks 32` under too low a limit of open files ended with code 3, put the old plan back, and left no shard file. An evolution and a spectrum lost theirs alike.

**Cause.** The write that took the new plan also dropped the vectors. A refusal restored only the plan and the options, from the leader's memory.

**Fix.** That write now sets the vectors aside in the entry, with their plan, data and options. They go only with the new plan's first step or save. A job that is refused or fails before that restores all of it, whichever leader has it then. See [the design](../states-that-runs-read.md).

**Test.** `test_a_plan_whose_ranks_are_refused_gives_way_to_the_old_one` in `tests/cluster/test_replans.py`.
