# A machine with a lasting defect finished a run in silence

State: fixed

**Found by** a model that injected a wrong derivative on one of a run's first machines, on 0.4.1.

**How it showed.** The run finished 250 steps with wrong parameters, and no notice. The same held for a defect that began after a machine's test, for a wrong choice from a pool,
for wrong moves of the orbitals, and for damage in `FciSolver`'s small spaces.

**Cause.** Only machines that joined a run were tested, and only against the first ones. No work of rank 0 alone, or of the calling process, was checked.

**Fix.** [Machines repeat each other's work](../repeating-work.md), and the rest is tested against known answers or invariants. A single passing error, a run on one machine, and a defect that
only another stage of a simulation shows remain limits.

**Test.** `tests/cluster/test_audits.py`, `tests/rank/test_self_tests.py` and `tests/api/test_in_process_checks.py`
