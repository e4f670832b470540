# Results that an audit had found wrong were still handed out

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** A program of `open_run` got all its doubted answers again. `read_evolution` and `read_spectrum` gave doubted rows, and an evolution loaded a doubted start.

**Cause.** Only one reader of states looked at the doubt.

**Fix.** `Audit.require_undoubted` guards results, answers, replays and the states that other runs load. `status`, `verify`, reports, imports and `--from-audit` do not pass through it.
A run that has *finished* with a state which is doubted later is not marked.

**Test.** `tests/cluster/test_debts_and_doubts.py`: `test_no_reader_gets_doubted_values`
