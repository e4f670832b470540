# The search for a faulty machine kept it, and set the sound ones aside

State: fixed

**Found by** independent testing of jobs on a standing cluster, by a model.

**How it showed.** Of three machines, the faulty one failed beside each other one and succeeded alone. The other two were quarantined, and the training ended `done`, off by 1.7e-4. So did one that had begun on the faulty machine alone.

**Cause.** Any success cleared a machine, and a lone machine's commit owed no audit. When two groups contradicted a commit, no doubt was stored.

**Fix.** The search tries pairs first, and only a machine that has agreed with another is a witness against a suspect. A lone machine's commit names its author. Once that commit is contradicted, or if it was made during a search, other machines must repeat it.
Two groups that contradict it alike put it in doubt. If one machine's word stands against one other's, the run fails and accuses neither.

**Test.** `tests/cluster/test_fault_search.py`: `test_a_machine_that_agrees_only_with_itself_gets_no_other_set_aside`. `tests/cluster/test_debts_and_doubts.py`: `test_a_lone_machine_s_steps_stand_or_fall_by_the_word_of_two_others`
