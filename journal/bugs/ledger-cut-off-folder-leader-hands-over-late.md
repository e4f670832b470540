# A folder ledger's leader that loses only the network hands over late, and records a false loss

State: open

**Found by** the slow trial `long-steps/directory`, on all three storages, on a machine whose load was about 40.

**How it showed.** The leader was unplugged late in a step, and could still write to the ledger's folder. After 7, 12 and 21 s the history said that a machine
was lost and that the run was refused. A new leader then adopted the ranks, and no work was lost. The trial allows 10 s, and no failure.

**Cause.** Not established. The notices suggest that the leader renews its lease through the folder, and gives way only once it has found every node silent.

**Fix.** None tried.

**Test.** `tests/faults/test_trials.py::test_a_cut_off_leader_of_a_folder_ledger_hands_over_in_time`, which is slow and expected to fail
