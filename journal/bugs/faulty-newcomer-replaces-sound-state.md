# A faulty machine that joined an evolution or spectrum replaced its sound state

State: fixed

**Found by** independent testing of jobs on a standing cluster, by a model.

**How it showed.** The new machine missed the committed digest twice alike, and the run went on from its state. Later rows were off by 1e-4.

**Cause.** A result that came twice from the same ranks was trusted, and a lasting defect always gives one. The proof in between did not run the start's circuit.

**Fix.** New machines also repeat the start. A repetition overrules a commit only if no other machine can be asked, or if it came out alike in two seatings in which no machine has any of the same amplitudes.
An evolution then measures its last row again, and is in doubt if that differs by over 1e-10. `exact` uses the same loop.

**Test.** `tests/cluster/test_audit_table.py`, with the event `newcomer`. `tests/cluster/test_debts_and_doubts.py`: `test_a_repetition_overrules_a_commit_only_after_other_seats_have_got_it_too`
