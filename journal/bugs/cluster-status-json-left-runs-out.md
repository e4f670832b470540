# `cluster status --json` left runs out under a new leader

State: fixed

**Found by** an independent reading of the manual, by a model.

**How it showed.** The manual said that `--json` lists every run, and also that a call without `--all` waits for at most 16.

**Cause.** Only `--all` asked the leader to finish reading them.

**Fix.** `--json` does so too.

**Test.** `test_json_waits_for_a_new_leader_to_read_every_run` in `tests/cluster/test_run_list.py`
