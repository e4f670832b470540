# The sound successor of a faulty lone machine was set aside

State: fixed

**Found by** independent testing of the audits' fixes, by a model.

**How it showed.** A faulty machine computed alone and was drained. The only other machine contradicted it 21 times and was quarantined, and the run's last message advised `--replan`, which would have gone on from the wrong steps.

**Cause.** One machine's word against another's was recognised only while both were usable.

**Fix.** If the only usable machine contradicts an absent author twice alike, the run fails at once, names both, and asks for a third. Nobody is set aside. The price is that the run no longer spends its retries while a third machine might still join.

**Test.** `tests/cluster/test_debts_and_doubts.py`: `test_the_one_successor_of_a_faulty_lone_machine_is_not_set_aside`
