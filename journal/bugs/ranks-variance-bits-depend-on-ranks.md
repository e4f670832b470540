# The changelog promised a variance with the same bits on any number of ranks

State: cannot be fixed here

**Found by** independent testing of the ranks, by a model.

**How it showed.** `analyze --variance` differed in the last digit between one rank and four.

**Cause.** Only the sums are independent of the split. Each call plans for its rank count, and another plan rounds otherwise.

**Fix.** The sentence was wrong, and is corrected: the bits are the same for one plan. The values meet the promised accuracy, so no code changed, and the script that demands equal bits cannot pass.

**Test.** `tests/rank/test_variance.py` checks the values.
