# A machine that always computed H psi wrongly could pass the test of a new machine

State: partly fixed

**Found by** a model that read [the rehearsal's limits](rehearsal-skips-remaps-and-digests.md).

**How it showed.** With a sweep of Pauli terms switched off, a rank returned a wrong energy and still had the rehearsal of a sound one. No real machine has shown it.

**Cause.** For a training, the rehearsal and the proof ran only the circuit. A step's own checks show damage, but not arithmetic that is wrong in a consistent way. `simulate --run` had neither test.

**Fix.** A rehearsal runs H psi and the adjoint too, and hashes both vectors, the energy and each derivative. The proof repeats the last step, and compares its energy and a weighted sum of its derivatives, which the manifest now holds. The gradient's norm was already stored, but it shows no wrong sign. A step of an earlier release has only its energy compared. A simulation has [a proof and a short rehearsal of its own](ranks-simulation-s-early-joiner-untested.md). At first it rehearsed two whole stages, and independent testing found that a long one then kept a drained node from handing over.

The proof allows 1e-10. Had it demanded the same bits, one flipped bit too small for any check would have made every later machine look faulty, and ended the run.

Our first rehearsal made up the values of H psi as well. They stayed in a sector's padding, which no sweep clears, and the next real step was called damaged. It also ended before the chain rule, and independent testing had a successor with a defect there commit wrong steps.

**Cost.** A proof takes a whole step, where it took a quarter, and it has no saved positions. A rehearsal grows alike, so a handover needs a longer notice to avoid the proof. Ready spares still rehearse while they are idle. `plan` forecasts the new cost. Each step has one more sum over the ranks.

**What remains.** A lasting defect that begins after the test, or that a run's first machines have, is now [found by audits](cluster-lasting-defect-finishes-a-run.md). A passing error needs all work done twice. So does a defect that only an untried stage of a simulation shows. Before a run's first commit, a machine that replaces a lost one is among the first. The [optimizer and density matrices](ranks-optimizer-and-densities-untested.md) have tests of their own, and a rehearsal adds nothing up over ranks.

**Test.** `tests/rank/test_rehearsal.py` and `tests/cluster/test_defective_machines.py`, which has an expected failure for a passing error. `tests/rank/test_trial_stage.py` has one for an untried stage.
