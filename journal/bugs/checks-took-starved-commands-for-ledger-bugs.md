# Two outside checks reported old ledger bugs on a starved machine

State: no promise broken

**Found by** an independent tester, a model, at a load of 300 on 32 cores. The checks of [a copied etcd](ledger-copy-of-site-etcd-is-led.md) and of [bad sectors](ledger-eio-is-not-damage.md) each said that their bug was back. Later runs passed, which settled nothing, and the first outputs were not kept.

**How we told.** Each check gives one command 30 or 40 s, and prints its verdict for any outcome but the right one. We ran both unchanged on one core beside busy loops, and also copies whose only change was a limit 20 times as long.

| Check | Share of a core | Unchanged | With the longer limit |
| --- | --- | --- | --- |
| Bad sectors | A fifth | Two commands pass, one of them in 24 s. The third is ended at 30 s | Not run |
| | An eighth | "Cannot go on": all three were ended at 30 s | All three go on, with the right energy |
| Copied etcd | A fifth, and an eighth | Passes | Passes at an eighth |
| | A twentieth, from the copy on | "Shows 10 of 20 steps": it was ended at 40 s, had shown no step, and was printing the refusal | Refused after 45 s |

So starvation alone gives both reports. In `cluster/coordinator/sharing.py`, the mark and the notes each refuse a copy by its etcd's ID, and neither depends on a clock.
That the lost outputs had this cause cannot be proved.

**Test.** Those of the two bugs, which force their faults and have no short limit.
