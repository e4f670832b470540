# One lost page made all rows of an evolution unreadable

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** Both copies of one page of 64 rows were damaged. None of 300 rows could be read.

**Cause.** The reader of answers stopped at the first lost page.

**Fix.** It reads on, and `HistoryGapError` names the lost rows and has the others in `result`. A spectrum with a lost page is still refused as a whole, since a recurrence needs all its earlier rows, and the lost ones may have replaced some.

**Test.** `test_a_lost_page_costs_only_its_own_rows` in `tests/api/test_evolution.py`
