# A successor whose rehearsal differed was trusted if the run had no proof

State: fixed

**Found by** a model that read the test of a new machine.

**How it showed.** A spare took ranks over at the start of a simulation. Its rehearsal differed from its predecessor's, and its answer was used all the same.

**Cause.** A rehearsal that differs and one that was never made had the same verdict. Both led to the proof, and without a proof to trust.

**Fix.** The job remembers which machines differed, also across a restart of its ranks. If no proof can clear one, the job goes on without it, or is refused with that cause. A simulation's proof is a single stage, which may lack the kernel that differed, so it clears no such machine. A mere restart would not do, since the machine would then be among the run's first.

**Cost.** The leader cannot tell which of the two is faulty, so it may leave out a sound machine until that node is restarted or the command is repeated. A new leader knows nothing of the doubt.

**Test.** `tests/cluster/test_defective_machines.py::test_a_simulation_does_without_a_successor_whose_rehearsal_differs`.
