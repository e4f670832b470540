# Damage to the plan or a table while the others were built was sealed in

State: fixed

**Found by** independent testing of the ranks' seals, by a model.

**How it showed.** A bit of the Hamiltonian's constant flipped in a job server that was building sweeps. Every step was 0.016 off.

**Cause.** The program took its only seal when all tables were finished, and the encoded plan was checked before the kernels were compiled.

**Fix.** The plan is sealed first, and each phase's tables when they are finished. The encoded plan is compared with its hash afterwards, also by ranks that were kept. Each phase's tables are built twice and compared, but for the few that hold addresses. For 22 plans of up to 32 qubits, that adds 0.01 to 0.17 s to a start.

The angles' tape and every table that a cache holds are built twice as well. We had feared that builds would differ, by addresses or by unset entries. Those of 44 caches did not, with the first build kept alive and fresh memory filled with other bytes for each. A table that serves a single pass belongs to [the damage that no check sees](ranks-K111-damage-that-no-check-sees.md).

**Cost.** None showed in later steps, in three turns on three cores: `ladder-24@3` took 4.45 to 4.75 s before and 4.39 to 4.58 s after, and `uccsd-26@3` 0.58 to 0.59 s and 0.57 to 0.62 s. First steps and larger states were not timed.

**Test.** The three tests of `tests/rank/test_resting_values.py` that damage a table while it is built.
