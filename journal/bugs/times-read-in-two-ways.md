# Lists of times with two meanings were not refused

State: fixed

**Found by** independent testing of inputs and results, by a model.

**How it showed.** `--times 0:10:1` gave the single time 0, and `0,5 1,25` four numbers.

**Cause.** One point was allowed between different ends, and commas and spaces both separated numbers.

**Fix.** Different ends need two points or more, and a list has one kind of separator.

**Test.** `test_a_list_of_numbers_is_whole_or_refused` in `tests/api/test_given_lists.py`.
