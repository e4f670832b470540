# A member that had just been sent a damaged database voted with it

State: fixed

**Found by** reading the fix of [spreading damage](ledger-damage-spreads-to-new-members.md), by a model.

**How it showed.** Only in a test that holds the moment open. etcd's leader has a damaged database, and a running member is
so far behind that it is sent a copy. The two were then a majority for reads against the sound third, for about a second, and
for as long as the third was away.

**Cause.** etcd sends snapshots without asking the supervisors, and readers did not know which member was a copy.

**Fix.** After each answer of a member, the reader asks its supervisor, which finds any copy in the log: etcd records one
there before it answers from it. A copy abstains until it has been found like all members, or like a majority that are no
copies. A member that starts straight after an audit of its sources votes at once. Asking only when members disagree would
not do, since the sound one may be away. The costs: with three members on one machine, a commit of 72 kB took 17.1, 17.6 and
15.9 ms before, and 20.6, 21.6 and 20.8 ms after (medians of 300, alternated). A member whose node's own process is paused no
longer counts. If a running member is sent a copy while the third is away, the ledger waits for the third, an empty
replacement or `sole-survivor`, and says so.

**Test.**
`tests/storage/etcd/test_damaged_members.py::test_a_database_that_was_just_copied_makes_no_majority_with_its_source`, and
`tests/storage/etcd/test_voting.py`. The first used to demand the sound member's value. One member is no majority, so it now
demands that the read waits, and first shows that the copy has the damage.
