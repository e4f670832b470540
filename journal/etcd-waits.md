# What the etcd ledger's safety costs

What this says of starts without a quorum holds up to 0.3.0. [Importing into a new generation](ledger-generations.md) has replaced it.

## The hourly audit

Three members and their supervisors ran as separate processes on one machine of 32 cores, at a load of 45 to 80. The
ledger held 256 MB. One writer committed 72 kB ten times a second, and all three supervisors were asked to audit at once,
as they do after a common start. Measured at 8cf6afd.

| Round | Median commit before | During the audit | Longest during it | The audit, to within a few seconds |
| --- | --- | --- | --- | --- |
| 1 | 26 ms | 44 ms | 127 ms | 12 s |
| 2 | 36 ms | 76 ms | 239 ms | 19 s |
| 3 | 41 ms | 94 ms | 228 ms | 20 s |

So a step takes 20 to 50 ms longer for about 0.5% of the time. The three supervisors used 6 s of processor time together.
An audit reads every key, so it should grow with the ledger. No larger one was measured.

## The waits

Each has a row in [the manual's table](../docs/reference/etcd.md#when-the-cluster-waits).

| The cluster waits when | Why |
| --- | --- |
| A member is missing and no quorum runs, also at the first start | [The others may have been rolled back](bugs/ledger-K1-rollback-unnoticed.md) |
| A node has seen later entries, or the members hold different ledgers | [These may be the wrong folders](bugs/operator-empty-start-destroys-etcd-ledger.md) |
| Most disks are lost, or no member can start from its files | What is left may lack confirmed steps |
| The longest log cannot start, or its member reaches no peer | [The others could outvote it](bugs/ledger-third-member-never-tries.md) |
| Most addresses have changed | [etcd keeps the stored ones](bugs/ledger-replaced-host-stays-a-member.md) |
| The coordinators in the file have just changed | [It could not yet lose a member](bugs/ledger-replaced-host-stays-a-member.md) |
| Two databases differ, and no third can tell | [Either may be the damaged one](bugs/ledger-one-bit-turns-ledger-back.md) |
| One member is away, and another has an unchecked copy, an unreadable log or a paused node | [It may only repeat the third's damage](bugs/ledger-fresh-copy-votes-in-reads.md) |
