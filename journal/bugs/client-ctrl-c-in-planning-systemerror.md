# Ctrl-C during planning sometimes raised SystemError

State: fixed

**Found by** independent testing of the client and the command line, by a model.

**How it showed.** About one interruption in a hundred gave "returned a result with an exception set".

**Cause.** Numba runs Python code to return each array. The signal's handler raised there, and Numba went on to the next
array.

**Fix.** Functions made by `compiled` raise the cause of such an error, so every caller gets the interruption. Kernels
return no arrays, and are called as before.

**Test.** `tests/numerics/test_cache.py::test_ctrl_c_inside_compiled_code_is_a_keyboard_interrupt`
