# Two arguments ended in other libraries' errors

State: fixed

**Found by** independent testing of inputs and results, by a model.

**How it showed.** A torch tensor that is being trained raised torch's `RuntimeError`. Names or a mask as `metric`'s block raised a `TypeError` or `ValueError`.

**Cause.** NumPy cannot convert such a tensor, and booleans passed for 0 and 1.

**Fix.** A tensor is detached first. A block must be whole numbers that are no booleans.

**Test.** `test_parameters_may_be_a_tensor_that_is_trained` and `test_a_block_lists_numbers` in `tests/api/test_given_lists.py`.
