# A batch through MultiRZ or IQPEmbedding gave a wrong loss and gradient

State: fixed

**Found by** independent testing of the PennyLane device, by a model.

**How it showed.** Under parameter shifts, a QNode with a batch of B returned shape (B, B). A mean squared error broadcast that in silence. Hessians were wrong
with the adjoint method too. Release 4f6ec22 has the bug.

**Cause.** PennyLane cannot build a `MultiRZ` anew from its hyperparameters, so it copies it with the cached batch size. Each split tape was then split again.

**Fix.** A `MultiRZ` with a batch becomes a `PauliRot`, which is lowered to the same gate. Registering our own rebinding would have patched PennyLane.
A batched gate under the power 0 also keeps its batch now, which it lost where PennyLane has no rule for the power.

**Test.** `tests/adapters/test_pennylane_batches.py`, which also splits a batch of every native gate.
