# The promises of 0.5.0 against those of 0.4.1

**Problem.** A bug can be made to vanish by narrowing a promise. That had happened once: the total of 6e-11 was limited to energies of a small variance, in place of [a fix](bugs/dropped-residue-times-a-large-spread.md).
So both releases' promises, and 0.4.1's known issues, were compared line by line, by a model.

The 16 numbered promises are word for word those of 0.4.1, but for one gain: in promise 5, a store survives the loss of all machines.

| Difference in the limits | Against 0.4.1 | Verdict |
| --- | --- | --- |
| A grid may change a value by 2.5e-11, and all together by 6e-11 | New, inside the same 1e-10 | The sentence is whole again |
| What is removed moves a mean by 3e-11, and less is removed before a long evolution | Only the state was bounded | Stronger. Errors under 1e-13 are taken as random |
| `FciSolver` checks small spaces. Audits find a lasting defect | Known issues | Stronger |
| A geometry goes on in the run's own orbitals. Removed amplitudes are computed again unasked | A refusal, and `verify --repair` | Stronger |
| What *converged* means, what `exact` can miss, local orbitals, Adam's path, derivatives below the rounding, a passing error, what a ledger knows, a lost problem, a cold start's room, a run's arithmetic, `convert`, the default spin order | Known issues | The same facts. No design removes them, so they stand beside their promises |
| A derivative below the `rounding_bound` moves no angle | Only below 3.6e-15 of H | Wider on a grid. The bound on the derivative itself is unchanged |
| A transpiled circuit can lose its sector after Qiskit's levels 2 and 3 | Only beyond 250,000 gates | Wider, for 3% of the corpus. It costs time or memory, and buys the bound on means |
| `resume --from-audit` discards confirmed steps | New | It is an order, like the override beside it, and the steps are computed again |
| A job borrows spare memory | The peak was the vectors and a bounded overhead | The need and the refusal are unchanged, but the peak can be higher. The sentence had been put into promise 12, and now stands among its limits |
| A bucket is guarded by its access rules | No buckets | As for a folder |

**Shortened.** Clones, and a run's folder that is put back, are now explained only with the other rollbacks. What concerns runs of earlier releases went to the changelog.
