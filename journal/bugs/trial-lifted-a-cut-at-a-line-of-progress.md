# A trial lifted a cut at a line of progress, and then missed the failure

State: fixed

**Found by** CI: `script/machines/directory/tcp` reported that the history showed no failure for a one-way cut.

**How it showed.** In the record, the client printed `step 186: forward, 22% done, 10.5 s left` 5.25 s after the fault began. In five passing records the stall was reported after 6.1 to 7.6 s.

**Cause.** The fault lasted until any training client wrote any line. A step that is held up prints its progress, so the cut was lifted before the deadline for a stall. TCP sent the packets again, and the step was committed with the right values. The product was right, and the trial demanded an abort for a fault that it had ended early.

**Fix.** The cut lasts until the leader has counted a failed attempt and the run's own client has been told of trouble. Full disks no longer end at such lines either. The check, the deadlines and the workload are unchanged.

**Test.** `tests/faults/test_scene.py::test_only_a_failed_attempt_of_the_struck_run_ends_a_cut`
