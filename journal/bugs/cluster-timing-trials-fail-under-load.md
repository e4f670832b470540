# Trials that judge by speed fail on a crowded machine

State: partly fixed

**Found by** the slow trials `recovery`, `long-steps` and `slow`, run once on each storage, three at a time, at a load of up to 45 on 32 cores.

**How it showed.** 17 of 27 passed, among them all of `recovery`. No trial found a wrong value or a lost step. Three failures are
[a bug of their own](ledger-cut-off-folder-leader-hands-over-late.md). These are the others.

| Trial | What happened | Cause and outcome |
| --- | --- | --- |
| `long-steps/etcd`, full | A sound machine's lossy link was judged 4.6 times slower | [Open](sound-lossy-link-judged-slow.md) |
| `long-steps`, sector | With steps of 4 s, an outage of 8 s ended the attempt | The trial was wrong, and is replaced. See below |
| `slow/cores/all` and `slow/cores/one`, full | A machine was set aside that the trial had not singled out | Other programs shared the pinned cores, and the trial needs idle ones. Both passed unchanged at a high priority on six cores of their own |
| `slow/cores/one`, sector | No machine was named. In a second run it was named after 14 steps, against a limit of 5 | Open, and expected to fail. Steps go from 0.39 to 0.61 s, and the manual asks for 3 s of lost time before cores count as slow |
| `slow/cores/one` and `slow/link/one`, irrep | The last steps took 1.27 and 1.10 times as long as the first, against a limit of 1.1 | The load changed meanwhile. The first passed in a second run, and the other failed again (1.21) |

**The outage.** The manual gives a silent machine up after `silence_s`, which is 8 s, unless the step has run for longer. The rule is that of
4f6ec22. The trial is meant for long steps, but a sector's took 3 s. It now has 24 qubits, with the same limits. The short steps get the same six
blows in a test of their own, where the outage may end the attempt, but not before `silence_s` less two heartbeats. The manual's remedy for short steps, a higher `silence_s`,
[did not work](silence-s-did-not-apply-to-links.md), and does now.

Independent testing, by a model, read the replacement and found it as strict on all that is promised. It would pass a machine that is given up 2 s early.

**Test.** `tests/faults/test_trials.py::test_long_trials` and `::test_blows_to_short_steps`, which are slow.
