# 62 qubits in the same engine

**Problem.** The planner stopped at 50 qubits, so H2 in cc-pVTZ, with 784 determinants, was refused. An index is a signed word with one bit for imaginary parts, which allows 62.
Wider masks would touch every layout, tile and kernel, and a second engine for dilute sectors would need every promise again. Neither was built.

## What stood in the way

The wrong guess was that only the limit, one table and the samples had to change: H2 in 56 qubits then trained correctly. The sparse oracle's seeded problems at 54 to 62 qubits, and a reading of the left shifts, found the rest.

| Fault | From | Effect |
| --- | --- | --- |
| [Indices as doubles](bugs/indices-were-rounded-as-doubles.md) | 54 qubits | Wrong samples, counts and largest states |
| [Flips shifted by six bits](bugs/term-keys-overflowed-from-58-qubits.md) | 58 | Wrong energies and variances |
| The stage search kept three parities above the qubits in one word | 61, on several ranks | A crash. It now keeps as many as fit |
| The forecast counted half-filled strings for a nearly full side | Few holes | A refusal, asking for 216 GiB |
| The tolerance of H psi's sum grew with the qubits | Dilute sectors | A check 32,768 times weaker. It now follows the stored entries |

## Speed

The vectors are tiny, so the time goes to Python. LiH in 31 orbitals has 287,000 terms and a pool of 157,000 gates. These are CPU seconds of single runs on a shared machine.

| Change | Before | After |
| --- | --- | --- |
| The pool's table, in each round. Gates were expanded by their definitions, and overflowed a cache. The masks now have a closed form, and only the sign comes from the definition | 8.9 | 0.9 |
| The search for blocks on 3 ranks and on 16. Above 50 qubits it is left out if a pair pass takes under a second. That pass was forecast to be over seven times quicker in every split | 16, 20 | 0 |

Conserved counts are now found for 256 gates at a time, the integrals over modes are built in one array, and the passes of a large H are remembered. These were not timed one by one.

| Through `solve`, on three shared cores | Error, mHa | Steps | Wall seconds |
| --- | --- | --- | --- |
| H2, 56 qubits, `adapt` | 0.017 | 14 | 53 to 67 |
| LiH, 62 qubits, `uccsd`, without full CI | 0.035 | 9 | 50 |
| LiH, 62 qubits, `adapt`, without full CI, under a profiler | 0.011 | 23 | 159 |

PySCF's full CI of that LiH takes 9 s. A step takes 0.02 to 0.4 s, and a round of ADAPT 4 to 11 s, since it decodes the pool, measures dense matrices of 31⁴ elements and plans again.
A pool that is stored as arrays, or is implicit, would be the next gain. It changes the stored problem, and was not built.
