# Naming a machine that damages states, or whose link flaps

## Damage

**The problem.** The checks for damage add up over all ranks at the end of a sweep, when remaps have spread it, so they name nobody. The leader then left machines out in turn. A job that needs nearly all its machines can spare few, and a model with qshard's own policy took 19 to 230 hours to find one of 512.

| Option | Verdict |
| --- | --- |
| Every rank checks its norm between remaps, always | Not built. It costs a trip through both vectors for each action, and no vector is at rest while remaps overlap with passes |
| Ranks keep a hash after each action, and the leader compares a failed attempt with its repetition | Not built. It would place any damage, also in H psi. But the hashes must outlive killed ranks, and a machine that is always wrong in the same way shows no difference |
| The norm, only in a job that has been damaged twice | Chosen |

The watch only names, and never fails an attempt. A pass that does not keep the norm, such as one of a later kind, then costs at worst a name. For the same reason a change on several machines names none, and a machine must be named twice.
It covers the forward and the adjoint sweep. Damage in H psi, or one that keeps the norm, still goes to the search.

The same model, with steps of 60 s and half of all damage in the sweeps. These are forecasts, and medians of five seeds.

| One of 512 machines is wrong in | Before | Now |
| --- | --- | --- |
| 1% of the steps | 230 h | 11.5 h, and 6 failed steps |
| 10% | 19 h, and 89 failed steps | 1.6 h, and 7 |
| Every step | Two `resume`s by a person | 5 failed steps |

An independent check (by a model) damaged every step on one of five machines with two slots each: psi, H psi on seven ranks, psi beside spare memory, and two kinds of circuit in a sector.
Each time the right machine was set aside after four failed attempts, and the run ended with its twin's energy.

What a watched step costs was not measured. It is at least all that overlap gains.

## Links that flap

A link that was down for 5 s in every 15 left 56% of the time useful, beside an idle spare. An outage under `silence_s` fails nothing, and a link that is down shows no speed.

Counting each silence as a strike would set aside machines whose silence costs nothing, as in the middle of a long computation. So only the time by which a step was longer than the usual one counts, and only if at most half the machines were silent.
Acting on the first outage would save one more stall, but a single one is no sign of another.

One run on very busy cores then had 82% useful time in its first 90 s, and 93% in 180 s. That does not measure this count: an outage broke a link there, and the rule for slow links set the machine aside first.
An independent check (by a model) then saw the count act, with eight ranks, a spare and steps of 1.7 s. The machine was set aside after its second outage, at 24 s. Useful time was 83% in the first 90 s, and 92% in 180 s.
So the aim of 90% is missed in the first 150 s. Each outage of 5 s cost 9 s, probably because TCP waits ever longer before it sends again, and nothing was lost after the second.

The count needs one step without an outage. With steps of 15 s and a link that was down for 3 s in every 11 from the start, there was none. The rule for slow links then set the machine aside, after 56 s, though its notice put a step of 22 s at 81 s.
