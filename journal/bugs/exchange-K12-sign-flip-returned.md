# A sign that flipped in memory while the circuit was applied was missed unless a gradient followed

State: partly fixed

**Found by** independent testing of the ranks and their exchange, by a model.

**How it showed.** The sign bit of one amplitude was flipped during `simulate`. Amplitudes were off by 1e-5, with no retry.

**Cause.** Flipping a sign is a unitary operation, and without the adjoint sweep only the norm checked the circuit.

**Fix.** A checksum that is linear in the amplitudes needs a second vector, which is why the first attempt gave up. But it need not pass through the gates. Each kernel now subtracts a word for every double that it reads from psi, and adds one for every double that it writes. Moves only permute, so the total over all ranks must equal the sum of the words of the final state, which the digest's trip finds. That covers any change in the state's own memory, at any moment, and in remaps within a machine. The first word was the double's bits with the upper half folded down. Four flipped signs cancelled under it in a test, so it now has a product of the two halves. Two changes of the very last bit can still cancel. The cost is in [the bug of the sums](ranks-derivative-sums-unchecked.md).

What remains is the one tile or block that a thread is rotating, between its read and its write. Each gate rewrites it, so only computing it twice could tell a flipped sign from a gate. That tile is in the processor's registers and cache, so we count it as a processor's fault, like a wrong product, and the promises state it as a limit. The same holds there for a change below 1e-5. Both are still wrong answers, and `tests/rank/test_damage.py::test_damage_in_the_tile_of_a_thread_that_keeps_the_norm_is_detected` is expected to fail for them.

**Test.** `tests/rank/test_damage.py::test_a_flipped_sign_is_detected_or_harmless`, and `tests/rank/test_damage_on_several_ranks.py`. For what is detected in a tile, `tests/rank/test_damage.py::test_damage_in_the_tile_of_a_thread_is_detected_by_a_gradient_or_the_norm`.
