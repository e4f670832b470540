# A fidelity was wrong for a circuit that acts on a stored complex state, on 15 ranks

State: fixed

**Found by** a model that read all code which needs an axis local after its phase, for [the reduced matrix](races-reduced-matrix-loses-overflow-shards.md).

**How it showed.** In 22 qubits, with `start=` an evolved state and a `Loss` with one fidelity, release 0.5.0 gave 3.604431 on 15 ranks and 3.605657 on two. The gradients differed by 2.9e-3, with no warning.

**Cause.** Such a plan rests in the layout of a pass that only asks for the imaginary axis to be local. Where home groups led the placement, an inner bit counted as local.
Multiplying by i looks for the other part of an amplitude in the same shard. Overlaps and the metric need that, and a plain energy does not.

**Fix.** `local_afterwards` demands the imaginary axis after the forward sweep and at rest. The two values now differ by 4e-16, and the gradients by 3e-15.

**Test.** `test_a_stored_start_rests_with_its_imaginary_axis_in_each_shard` in `tests/rank/test_rare_placements.py`
