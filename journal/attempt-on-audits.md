# An attempt to break the audits, the drain and the repair of spectra

Independent testing after their fixes, by a model, on real nodes on loopback with small problems.

## Found

- [A repair waived a Green's function's audit](bugs/repair-of-a-spectrum-waives-its-audit.md). Fixed.
- [An evolution's audit blamed only sound machines](bugs/audit-blames-only-the-last-machines.md). Fixed.
- [The successor of a faulty lone machine was set aside](bugs/lone-successor-is-set-aside.md). Fixed.
- [So is the one successor of several](bugs/last-machine-is-set-aside-for-a-wrong-step.md). Open.

## Found sound

| Tried | Result |
| --- | --- |
| The slow rows `spectrum-search.applied-2-1-1-loss` and `-equal-leader` of the audits' table | Both pass, in 119 s and 144 s on a crowded host |
| 8 runs of four kinds without a shard folder, each with up to five drains, notices, lost disks and lost leaders | The bits of an undisturbed run, whole saves, nobody set aside |
| 28 runs with one faulty machine of three, and random drains, lifts and lost leaders | No wrong run was `done`. Four of ADAPT-VQE showed nothing, since `defect.derivative` raises an `IndexError` on a rank without terms |
| One passing error while a lone machine's commit is repeated, also where the other machine is too small | The run goes on |
| Repairs of a Green's function with every file altered or gone, also after `save_state="never"` | More steps then give the same values |
| Doubted trainings, searches and simulations, given to the same call, `overlap`, `transition`, `evolve`, `spectrum` and `trained_circuit` | Refused |
| Runs of four kinds that release 0.5.0 stopped on two machines, resumed or replanned | Right to 2e-15, with no false notice |
| Drains after a deletion, a new leader, a node's restart and a new node | The status names the right runs |

Not tried: a drain while the ledger cannot be read. By the code it may return without copies or a warning.

## The fault tests that those fixes changed

| Test | Verdict |
| --- | --- |
| `test_successors_that_agree_are_not_blamed_for_a_wrong_step` | As strict. Its count of failures is still exact, and it now also checks the doubt |
| `test_every_kind_of_run_is_handed_over` | Was weaker: nothing tied its two further epochs to the audit. It now compares each request and its epoch with the twin's |
| `test_audit_times.py` | Was weaker: it no longer showed that `Audits` counts a second start for files at home, or passes notices on. It drives `Audits` again, with the old numbers and the new case |
