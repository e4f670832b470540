# Judging a state only by a valid yardstick

## Problem

Above a million determinants, `solve` judged by CCSD(T). For N2 at 2 Å (cc-pVDZ, 10 electrons in 13 orbitals) that lies 86 mHa below full CI, so a
state with an error of 0.3 mHa was called 86 mHa high and not converged.

## Where CCSD(T) holds

It was compared with full CI for N2, O2, F2, C2, CO, CN, BeO, HF, OH, BH, LiH, H2O, CH2, BeH2 and H8, in 6-31G with 8 to 12 active orbitals, at 1, 1.15,
1.3, 1.5, 1.8 and 2.2 times the usual bond lengths. CCSD converged for 85 of the 90. The *amplitude* is the largest double amplitude or singular value
of the singles.

| Amplitude at most | Accepted | Of those, off by over 1.6 mHa |
| --- | --- | --- |
| Any, as before | 85 | 28 |
| 0.3 | 58 | 12 |
| 0.2 | 45 | 5 |
| **0.15** | 31 | 1 |
| 0.1 | 17 | 0 |

A limit of 0.1 would reject N2 at its equilibrium. The singles alone, as in the usual T1 and D1 diagnostics, fail: N2 at 1.8 times its length has only 0.07,
and is 58 mHa off. The one miss was unexpected. For CO at 2.2 times its length, CCSD finds another state with small amplitudes, 106 mHa too high. So CCSD(T) is also
dropped where it lies above a variational bound: the selected CI's energy, or the trained one.

## What takes its place

| Option | Outcome |
| --- | --- |
| The selected CI's second-order estimate as `error` | Not tried: it is one more estimate of unknown quality |
| No `error` | Honest, and what happens above two million determinants |
| Full CI, if it is nearly cheap | Chosen up to two million. It runs beside the training, and gives that N2 its error of 0.3 mHa within minutes |

Always waiting for it made `uccsd` of N2 at 1.6 Å take 112 to 163 s for 11 to 14 s, only to show that a poor state is poor. Skipping it above the selected CI's
bound saved nothing, since that bound was too weak. So it is skipped above a variance of 0.008, except with `adapt`, which starts it at once. That took 7.3 and 7.8 s,
beside 7.3 and 8.4 s for release 0.3.0.

The ranks have since [taken over that full CI](exact-yardstick.md).

## The verdict

Ten of the molecules were trained at 1, 1.5 and 2.2 times their lengths, with `uccsd` and `adapt` and without full CI. Each of the 18 errors that were
reported was within 1.2 mHa of the true one. None of the 18 states that lack chemical accuracy was called converged.

But most of those were caught by the selected CI, whose bound is far weaker at 38 qubits. All 18 had a variance of at least 0.002 Ha². So with
no yardstick, the variance must also be below 1.6 mHa times a hartree. By the recorded variances, that doubts up to 4 more of the 42 good states, with errors of 1.1 to 1.5 mHa, beside 3 that
other tests doubt. The limit was chosen on these runs, and is no bound. Seven further `adapt` runs of stretched molecules, all within 0.3 mHa, stayed below it.

Earlier releases stored CCSD(T) unchecked. The notice therefore has a new name, and the old ones are passed over.
