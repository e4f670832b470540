# Readers of a lost state shut each other out

State: fixed

**Found by** the release's own list of known issues, and independent testing of that list by a model.

**How it showed.** Three `analyze` commands met the same lost state of `exact`, each on its private cluster. Two ended with "another coordinator has written".

**Cause.** A repair looked only for a job of its own leader, and took the run over from any other.

**Fix.** A private cluster's repair first takes a lock on the run's folder. Whoever has waited for it then finds the new files.

**Test.** `test_readers_on_private_clusters_wait_for_one_repair` in `tests/cluster/test_sources.py`.
