# `--frequencies` lost the end of a long range

State: fixed

**Found by** independent testing of the limits, by a model.

**How it showed.** `0:6:1500000` gave a million rows, which ended at 4.

**Cause.** The list was cut, and its spacing kept.

**Fix.** A COUNT above a million is refused, with the limit.

**Test.** `test_a_list_of_numbers_is_whole_or_refused` in `tests/api/test_given_lists.py`.
