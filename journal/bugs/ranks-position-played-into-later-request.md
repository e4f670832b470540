# A position's record could be played into a later request

State: fixed

**Found by** independent testing of positions, by a model, from reading the code.

**How it showed.** It was not seen to do harm.

**Cause.** A request without pause points ignored the record that the rank had taken over, and left it waiting.

**Fix.** Such a request is refused, and so is one that ends before it has reached the position.

**Test.** `tests/rank/test_take_over.py::test_a_checkpoint_is_not_left_for_a_later_request`
