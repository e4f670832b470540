# `approx_kernel` followed a start of another Sz

State: fixed

**Found by** independent testing of the fixes after release 0.5.0, by a model.

**How it showed.** With a triplet of (2, 0) electrons as `ci0`, it answered for (1, 1) with the triplet's energy, 0.6 too high.

**Cause.** Only the total of the start's electrons was compared.

**Fix.** Both counts must be those of the last solution. Otherwise it solves anew.

**Test.** `test_a_rough_solution_does_not_follow_a_start_of_another_sz` in `tests/adapters/test_direct_calls.py`.
