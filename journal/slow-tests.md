# The slow tests, and their turns in CI

## Problem

CI selected none of the 987 slow cases, and the last release ran about half. So they could break unnoticed, and some had.

## One run of nearly all

We ran 873 of them before 0.5.0, on a crowded machine, and most at 77369153. They took about 28 hours of workers' time. 849 passed, 13 skipped themselves, and 11 failed.

| Failures | Cause | Outcome |
| --- | --- | --- |
| 1 | [A built cache was marked in another folder](bugs/built-cache-marked-elsewhere.md) | Fixed, with a quick test. The slow one was not repeated |
| 2 | [Damage was taken for another release](bugs/damage-taken-for-another-release.md) | Fixed. One case's strikes of that number were repeated, and passed |
| 1 | [Compiling outgrew the least memory](bugs/compiling-outgrew-the-least-memory.md) | Fixed, and passes |
| 2 | Active spaces that cut a degenerate shell, which is now refused | They expect the refusal, and pass |
| 1 | A mutant's edit matched two lines | Mended, and passes |
| 2 | `outlive/exact` asked for irrep storage of a lattice without a point group | Skipped. The other two storages pass |
| 1 | `recovery/etcd` drew a victim from an empty list of ranks, probably while machines changed seats | It waits for ranks, and passes on quiet cores |
| 1 | The search for the mutant without extended loans passed its 900 s on starved cores | **Open:** we do not know whether it is still found |

**114 did not run:** 41 long trials that judge by speed (`endure`, `crowd`, `slow`, `long-steps` and most of `recovery`), 52 cases that strike every number on two ranks, which take up to 37 minutes each, and about 20 of etcd's.

## The rotation

| What chooses the twentieth | Against |
| --- | --- |
| The date | The same commit could pass today and fail tomorrow |
| The count of commits | A shallow clone or an archive has another count, or none |
| **A checksum of the source** | The turns come in random order, so some wait for longer than twenty changes |

We took the last, since a failure can then be repeated from the commit alone. A test's turn follows from its id, so new tests move no others.

184 cases have no turn. They judge by speed, and so would depend on luck beside the other tests, or they would outlast them, or take half of the memory. They must run before a release.
In the first CI run with a turn, the longest slow case took 570 s, beside 518 s for the longest usual one.

## A test that depended on its seeds' luck

One simulation test wanted a lost checkpoint among 25 seeds. Three had one, until a client began to read its plan on each resume (7cbfc537), which changed every history. Then none had.
Of 130 seeds, 11 lost one before that commit and 6 after it. The test now checks the same 25, and goes on until a seed loses one.
