# A sound machine stayed in quarantine for its neighbour's fault

State: fixed

**Found by** a model that read the rules of quarantine, after a tester of 0.4.1 had once seen a sound node set aside. That sighting left no log, so it may have had another cause.

**How it showed.** Each of these left a sound machine in quarantine, and doubled its next one.

| What happens | On 0.4.1 |
| --- | --- |
| A machine has lost one rank. Then a neighbour dies, and its links break first | The link's strike put the machine out. The neighbour's death took the strike back, but not the quarantine |
| A link breaks twice or corrupts three times, and the leader leaves out the wrong end | The faulty end failed again and was set aside too. The sound one stayed out |
| The leader leaves out the right end | The other kept the link's strikes, so that one crash put it out |
| A run's only machine computes wrongly and is replaced | Each successor failed its proof three times, and was set aside. When the first machine was back, the run finished on it |
| The shared shard folder is full, and the same machine finds that first three times | It was set aside, since only a report by all machines at once was excused |

**Cause.** Leaving out one end of a link is an experiment, and nothing looked at its result. And a failed proof was always blamed on the machine that repeated the work.

**Fix.** The leader remembers which end stayed. If that one crashes, or is set aside for links with others, before the job has gone well with it, the other is taken back. If the job goes well, its strikes are dropped.
If two groups with no machine in common get the same other result for a committed step, that step is what is wrong. The run then fails at once, and their quarantines end. A full shared folder counts against nobody. With only two machines, nothing tells which is faulty.

**An independent attempt** (by a model) read the rules, and saw audits among three machines set only the faulty one aside. It did not cut real links.

**Test.** `tests/cluster/test_sound_machines.py`, and `test_successors_that_agree_are_not_blamed_for_a_wrong_step` in `tests/cluster/test_audits.py`
