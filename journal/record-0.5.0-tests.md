# The tests that changed between 0.4.1 and 0.5.0, judged independently

## Problem

A test that is changed to pass may no longer catch anything. A model that wrote none of these changes read each beside its reason,
and measured with both releases where a number had moved. [The record of clients](record-0.5.0/earlier.md#fault-tests-that-were-changed) judges the earlier changes.

## Replanned runs got other bits

A growing run of an earlier planner must be planned anew. Three then stopped matching the digests of release 0.3.0, and were pinned anew without a cause.
The same symptom would follow if a kernel had changed its rounding, which would break the promise for every stored run.

We replanned the three with both releases, and compared the plans. They differed only in the steps inside tile passes. The first guess, merged rotations, explained only a part:
with merging off, `grown-8` kept its new bits, and the others got third ones. The planner also puts three rotations in an adjoint's register group, where it put six.

| Digest of the history | `grown-8` | `grown-12` | `adapt-full` |
| --- | --- | --- | --- |
| 0.4.1, as 0.3.0 | `c467cdb7` | `cd84ed65` | `a8f0aa72` |
| 0.5.0 | `a4860359` | `2545fe4f` | `eb602ae9` |
| 0.5.0 without merged rotations | `a4860359` | `52a4caa8` | `a64b06d2` |
| And with groups of six | `c467cdb7` | `cd84ed65` | `a8f0aa72` |
| The first step that differs between the releases | 25 | 7, by 4e-15 | 10 |

In the last case the parameters, the optimizer's state and the result have the released bits too. So these two choices of the planner are the whole cause, and today's kernels compute the old plans bit for bit.
**0.4.1's promise holds:** a stored plan keeps its bits, and `--replan` may change the last digits. The optimizer amplifies that to 2e-7 in `grown-12`, whose last energy is still within 1e-10 of NumPy's at its own parameters.

Pinning anew was weaker, since it compared today's code with itself. The released digests are back, in a test that undoes the two choices. Today's digests are checked beside them.

## Verdicts

| Test | Change | Verdict |
| --- | --- | --- |
| `grown-8`, `grown-12`, `adapt-full` | Digests pinned anew | Was weaker. **As strict again,** as above |
| `adapt-full` on one rank | Compared only to step 8, since other rounding chooses among tied strings | Was weaker. **As strict again:** with the former steps all steps are compared. The short comparison stays for today's steps |
| Stored results | A `rounding_bound` of 0 is left out | As strict. Any other value fails, and so does any other new key |
| A stored search's history | Two new keys | As strict. They must be exactly 0.0 and nil, and the rest is compared whole |
| The mutant `no-memory-check` | A longer text is replaced | As strict. It is the same line. The file's two new checks stay in, and could only make the mutant harder to catch |
| `test_plain_install` | `s3` and `pyscf_densities` are not imported | As strict. Both are new and need an extra. A module that imported either at its top would still fail, and a bucket's refusal has a new test |
| `test_stored_options` | Two more options | Stricter |
| `faults/processes` | A disk stays full until an attempt has failed, not until any complaint | Stricter. The checker asks the same, and the fault can no longer end early |
| `rig/processors` | A constant is public | As strict |
| `trials/lending`, which is new | Its twin runs on one machine, and spare memory is stated | Stricter than its first form: the bits must agree across machines too. Its faults at `memory.lent` show that psi is lent |
| `test_lent_psi`, new | A refusal on small machines became a run with the same bits. The comparison with a tour was dropped, and restored | Stricter than its first form. That psi is lent unasked is now tested only on the planner |
| `test_zones`, new | Two tests were added | Stricter |
| `test_scene`, new | It tests the harness | Its tests of cuts, disks and aim only add. One pinned the repeated blow, and went with it |
| `test_lost_ranks`, 64 ranks to 60 | The survivors' bytes are held to 1.5 times 0.4.1's figure for 64 ranks, not today's | **Weaker as a ratio,** which is now 1.56 and was 1.498. In bytes it is as strict: 20.25 shards where 20.32 were allowed. The busiest survivor sends 19.5, and sent 20.3 |
| `test_ordering` | The median lowest bit of a remap must be 14, not 3 above that of a plan without an order | **Weaker as a gain,** which is now 2. The plan without an order rose from 11 to 12. The ordered one has 14 in both releases, which is what the old test asked of it |
| `test_kept_states` on a cluster, new | Without spare memory a step must send 1.15 times as much, not 1.2. The sector's case is marked slow | Was weaker than its first form. **The limit is 1.2 again:** the three cases gave 1.32, 1.38 and 1.40. The sector's case passes, but stays slow, since it needs a state of real size |
| `test_rank_counts`, new | Twice the ranks may send 1.3 times as much, but `uccsd-34` 1.4, 1.4 and 1.75 | **Weaker than its first form,** which excused only 512 ranks |
| `Scene.strike` | A blow that met a voluntary move and aborted nothing is repeated, up to four times | Was weaker. **Replaced,** see below |

## What the product lacks

- The gain of ending the circuit at a stop is about 1.4 shards on 64 ranks and on 60 alike, so the ratio rose. To get under 1.5, the survivors must send 4% less.
- `uccsd-34` sends 1.39, 1.37 and 1.73 times as much on 128, 256 and 512 ranks as on half of them. Its even tour gets one more stop each time, and at last two more global bits. See [the cliffs](planner-cliffs.md).

## The repeated blow

0.4.1 demanded a failure in the history for every blow. Since machines change seats for audits, a blow can hit ranks that were just dismissed, so that demand [failed by luck](bugs/trial-killed-a-rank-that-an-audit-had-dismissed.md).
The repetition hid one thing: a blow that lands on working ranks, is not reported, and happens to have a move beside it. A product that never reports it still failed the fourth blow, and wrong bits were caught either way.

| Option | Against |
| --- | --- |
| Pause a rank in mid-step while the blow is aimed | Under load the aim outlasts the timeout, and the pause itself gives the failure that is asked for |
| Postpone a move that the leader has decided on | Its search for a faulty machine would then judge the wrong group, and a handover may be under way |
| **Have the leader keep ranks that need not leave, until they fail** | Three conditions in the leader. A script's blow no longer falls inside a search for a faulty machine |

We took the last. Each blow comes once, with 0.4.1's demand. Blows during audits and searches remain in the soaks, the simulation and `test_audits`, and in a script's later kills during recovery.

## The last changes

A second model, which wrote none of them, read these at `f7fd29f6`. It ran none of the tests.

| Test | Change | Verdict |
| --- | --- | --- |
| `Scene.strike` | As above | **As strict as 0.4.1's:** one blow, and the history must show it. It covers less, since no script's blow now races a move. [The record](record-0.5.0.md) strikes a leader that keeps no ranks for it |
| `test_seeds`, checkpoints | Up to 175 more seeds are drawn until one loses a checkpoint | **As strict for every promise:** the first 25 and each further seed are checked, and the other counts still come from those 25. **Weaker as a rate** of lost checkpoints, which is no promise. By its author's count 6 of 130 seeds lose one, and 11 did before `7cbfc537`, so 25 seeds have none three times in ten |
| `test_losses` | A run whose target's files are gone must go on, and no longer fail | Stricter. The old test pinned [a bug](bugs/run-fails-when-its-target-is-lost.md). The target must be whole again, and the bits are still compared |
| `test_many_targets` | Two of ten active spaces must be refused, and no longer solved | **Another demand, and a right one.** PySCF's orbital energies show that both take half of each of two π shells, which the manual refuses. `FciSolver` is still checked on them. That `solve` gets their energies with `--orbitals` is not |
| The mutant of crashes | A longer text is replaced | As strict. It is 0.4.1's line. A second call, for a store's failures, had made the short text ambiguous, and no mutant changes that one |
| `test_kept_states` | 1.15 became 1.2 in two places | Stricter where a step must send more. Its two demands that a step sends no more than that are looser by as much, since they share the limit |
| Replanned runs | The released digests are back | As strict. Every field of 0.4.1's `replanned.json` is unchanged, and a test demands those digests with the former planner's steps |
| `test_long_trials`, at `549e09bc` | The irrep case of `outlive/exact` is skipped | Nothing is lost. The trial is new, and by its author's account its lattice was refused that storage. So no trial has a search in an irrep outlive its machines |
