# A command whose run was swapped for a backup could end without an error, or go on in the backup

State: fixed

**Found by** a model, which looked into a test that failed now and then.

**How it showed.** After `resume --steps 8` was accepted, the run's folder was swapped for a backup of step 2. If the job had failed before the client began to follow it,
the command ended as if it were done. If only the folder's contents were swapped and the coordinator was then killed, the command trained the backup.

**Cause.** A job knows its run by the inode of its `log` folder. The client's calls named it only by its identity, which a backup shares.

**Fix.** The answer to a submission has that inode. The leader compares it before it replays events, and the client before it submits the run again.

**Test.** In `tests/cluster/test_moved_runs.py`: `test_a_command_that_follows_its_run_only_after_a_backup_took_its_place_fails` and
`test_a_restarted_coordinator_is_not_given_a_backup_to_go_on_with`.
