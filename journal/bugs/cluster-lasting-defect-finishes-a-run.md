# A machine with a lasting defect finished a run in silence

State: fixed

**Found by** a model that injected a wrong derivative on one of a run's first machines, on 0.4.1.

**How it showed.** The run finished 250 steps with wrong parameters, and no notice. The same held for a defect that began after a machine's test, for a wrong choice from a pool,
for wrong moves of the orbitals, and for damage in `FciSolver`'s small spaces.

**Cause.** Only machines that joined a run were tested, and only against the first ones. No work of rank 0 alone, or of the calling process, was checked.

**Fix.** [Machines repeat each other's work](../repeating-work.md), and the rest is tested against known answers or invariants. A single passing error remains a limit,
and so does a lone machine's defect that no earlier step can show. The steps of replaced machines, a lone machine's own, and every kernel of a simulation were added later.

**An independent attempt** (by a model) killed ranks, machines and the leader during audits, lost replies to `--from-audit`, and ran each kind of training and a long search on sound machines. It saw no false alarm and no changed bit.
It found that a defective machine escaped by leaving between two rounds of ADAPT-VQE, or by dying just after a `resume`, and that `export`, `analyze` and the like read a run in doubt without a word.
A wait in the queue or steady churn put audits off without end, audits hid a mildly slow machine, and a run that had ended on one machine needed ranks at each `resume`. All are fixed.

**Test.** `tests/cluster/test_audits.py`, `tests/cluster/test_audit_times.py`, `tests/rank/test_self_tests.py` and `tests/api/test_in_process_checks.py`
