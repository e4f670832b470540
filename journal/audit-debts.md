# What a run owes its audits, and who may contradict it

Release 0.5.0's [audits](repeating-work.md) made three mistakes. "Cannot compare" counted as agreement. So did agreeing with oneself. And any code could drop a debt or a doubt.
Now a debt ends only by a repetition, by `--from-audit`, or by a stored `unaudited` notice.

## Audits among losses

| Option | Why it was or was not taken |
| --- | --- |
| Keep each repetition, but finish the audit before the next step | It ends, but the run stands still for nine steps and the losses between them |
| **Keep each repetition, and let a loss put the rest off** | The run goes on, and the 2% decide when the audit does |
| Let the proof after a loss count as the audit, by turning the ring then | It would be free, but where exchanges are dear, new machines are tested by a rehearsal and no proof. Not built |

Steps that are deferred meanwhile would refill the list. So eight is the limit between two audits, and not the list's length. The ninth gets a notice.

The slow case of `tests/simulation/test_audits.py` has two ranks, steps of 6 s on the virtual clock, and a loss without notice every 18 s. In 907 losses it passed audits at steps 664, 1,388 and 2,096, with every energy right.
Audits took 2.02% of its time, by the leader's own count. Each has nine repetitions, which is why they lie so far apart. Before the fix it stood still at step 100. The share was not measured on real machines.

## A replaced plan

| Option | Why it was or was not taken |
| --- | --- |
| Repeat the last step by the new plan, and compare within 1e-10 | It needs no old plan. But a sum of 1,200 derivatives, or an old plan that had drifted, could accuse sound machines |
| Have the client ask for an audit, and then for the replan | Two requests, between which a client may die |
| Hold the replan back until the audit has passed | `status` and later calls would see the old plan, though the new one was accepted |
| **Store the old plan's hash, and send the ranks back to it first** | New machines of ADAPT-VQE took that way already. It costs three starts of the ranks and two repetitions, only if a debt is open |

The new plan's ranks start first, which shows that the machines are there. If the old plan is then refused twice, or is lost, the notice takes the audit's place.

## Who may overrule a commit

Two disjoint groups would be the surest rule. But a job that needs all its machines has only one, and a single bit that no check sees would then end a sound search.
So two seatings count too, if no machine has any amplitude in both: a lasting defect then strikes another part, and gives another result.

A lone machine and one other that contradicts it are a tie. Going on with a notice would give wrong values in half of such cases, so the run fails, stores no doubt and accuses nobody.

If a lone success counted for nothing, the search for a faulty machine would never try the second of two. So it still moves the search on, and only makes no witness.

Attempts that contradict a commit waited ever longer, so a verdict among three machines took a minute. Dropping that pause during a search was wrong: the trial `exact/wrong-arithmetic` used up all 21 attempts
before its sound machine was back. Now only a group that fails for the first time is followed at once.

## Rehearsals that cannot be compared

Unequal shares change with the seats. The audit of a simulation then starts its ranks twice more, with equal shares and no spare memory. A state that fits only in unequal shares has no two alike seatings, and gets the notice.
Its trial stage, whose digest depends on no placement, is still repeated.

## Not done

The rules that quarantine a machine, and the lists that shun one, are not merged. Only "two groups contradict the run" has moved into the audits.
