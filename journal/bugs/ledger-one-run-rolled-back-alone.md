# One run's folder that is put back alone raises no alarm

State: fixed

**Found by** an independent attempt to break [our fix](ledger-folder-rollback-unnoticed.md), by a model.

**How it showed.** Its earlier steps are served if `runs/NAME` goes back and the rest of the ledger folder does not.

**Cause.** Witnesses know the ledger's position, and not each run's.

**Fix.** Each append notes its number in `reached/`, outside the run's folder. A whole log that ends before that is refused, also with `--offline`, and the other runs go on.
The note holds only in the folder in which it was written, since a copy may take it later than the run. It is not synced, so a power cut may make it late, which hides only a rollback to within that time.
Keeping each run's number in `cluster/position` would have made every report write them all.
At first the notes outlasted a `sole-survivor`, so a restored ledger's runs stayed refused. The test of a folder that goes back in place showed that, and the word now lowers those that are ahead of their logs.
It first removed all of them, which left every stopped run unguarded.

An independent test then found that a folder which goes back to before a deletion still serves the deleted run in place of its successor, since only the named run's tally is read. A name's log now has a tally too.
An old copy that also lacks an entry is refused if it ends before all entries that the log had kept.
A log of up to three entries that loses both copies of its newest looks just like one that went back, so it is refused too, with the same remedy.
Another test found that `qshard status ledger/runs/NAME` read no tally, and that `cp -al` voided them all, since they were tied to the change time of a file. They are now tied to a folder's inode.
That made a hard-linked backup, which shared the live tallies, be refused once it was restored in place. A write now leaves a linked tally to the backup.

Independent testing then showed two more gaps. A folder that went back to before its name was first used left the name without a run. No command removes a name's folder, so one that has a tally and no files is now refused.
`delete`, `sole-survivor`, `cluster import` of that name, or removing the tally frees the name. That also holds for a folder that was moved away by hand, which looks the same.
And a ledger that was copied, or upgraded from 0.4.0, guarded no run until that was next written. Each leader now notes the end of every log in the background.
A `reached` that takes no writes holds up no step, since it is only evidence. It was passed over in silence, and the log now names it once.

In 0.4.1 such a `reached` still failed `delete`, which removes the run's tally. Nobody reads a deleted run's, so it may now stay.
And a copied ledger had no tally that counted until it was led. A copy that took its tallies last has the same bytes as one whose run went back afterwards, so only the files' change times tell them apart.
A copied tally now counts if the run's folder came after it, since a sound copy made in that order is at least as far on. A run's folder that is removed from a copy before its first leader still goes unnoticed.

An independent attempt, by a model, deleted a run beside a `reached` that was mounted read-only. It also found the price of the change times.
A copy of a running ledger that took its tallies last, and is later restored with its tallies first, refuses the runs that it caught behind. 0.4.1 served them.
That stays, since they do lack confirmed steps, the message names the way on, and the manual's backup is of a cluster that is down.

**Test.** `tests/cluster/test_rollback.py::test_one_runs_folder_that_goes_back_alone_is_not_served`, `tests/storage/test_tallies.py`.
