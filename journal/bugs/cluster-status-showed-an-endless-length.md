# `cluster status` listed a search at step "27 of 1099511627776"

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** For searches and ADAPT-VQE runs without `--steps`.

**Cause.** The table printed the number that stands for no limit.

**Fix.** It leaves that out, as `status` does.

**Test.** `test_a_run_without_a_length_is_listed_without_one` in `tests/cluster/test_run_list.py`
