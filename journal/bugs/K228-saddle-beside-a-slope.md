# Training converges at a saddle if another angle had a slope (K228)

State: open

**Found by** independent testing of the known bugs, by a model.

**How it showed.** From zeros, one angle stayed at its maximum while the other reached its minimum. The run was `converged`, with no notice.

**Cause.** `_verdict_on_start` in `optimizers/update.py` judges only the first step, and only the whole gradient.

**Fix.** None was tried yet. Remember which parameters never had a derivative above the noise. Move or name them before a run converges.

**Test.** `tests/open/test_chemistry.py::test_an_angle_at_its_maximum_is_moved_or_named_though_another_has_a_slope` is expected to fail.
