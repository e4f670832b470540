# A backup from just after a cluster's first run passed for an empty ledger

State: fixed

**Found by** a model: `test_backups_are_imported_while_the_same_run_trains` hung in one of two runs. No release had it.

**How it showed.** The restored member waited with "all members are empty, but the cluster has had runs". Nothing was lost.

**Cause.** A member marks its folder as unused until it next looks and sees a run. A backup taken in between keeps that mark. Once the note of a former folder also counted in the noted place, the mark made the backup an emptied disk.

**Fix.** The mark counts only outside the noted place. So a backup from before any run, restored there, serves like any other old backup until a witness refuses it.

**Test.** That one, which now always puts the mark into its early backup.
