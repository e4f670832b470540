# A step was committed although one rank's parameters, moments or weights were damaged

State: fixed

**Found by** independent testing of the ranks and their exchange, by a model.

**How it showed.** One bit of a parameter flipped in one rank between two steps. The next step was committed with the energy of neither point, and the run could not be resumed.

**Cause.** Wrong angles still give a unitary circuit, and wrong weights a Hermitian operator, so no invariant of the state broke. Nothing else was compared.

**Fix.** The point, the optimizer's block, the angles, the reduced gradient and the plan's tables are hashed when they are made, and checked after their last use in each request. A report carries the hashes of its point and its optimizer block, which the leader compares before it commits. A job server with damaged tables ends, since it would build them again from cached parts. Comparing ranks with each other was not enough: those of one machine share their tables. Medians of three alternating runs, before and after, on a 32-core AMD EPYC: a dense step of 22 qubits on 4 ranks took 83 and 87 ms, a molecular sector step of 24 qubits 120 and 126 ms, and a step of 10 qubits on one rank 1.0 and 1.3 ms. The ranges overlap in each case. Not covered are the sums of the derivatives while the adjoint sweep adds to them, and index tables that a rank builds on first use.

**Test.** `tests/rank/test_damage.py::test_damage_to_what_a_step_computes_from_is_detected_or_harmless`, `tests/cluster/test_damaged_memory.py`
