# A site's etcd was read through its first endpoint, though that led to a restored copy

State: fixed

**Found by** reading the code, by a model, and shown with two real etcd clusters.

**How it showed.** With a second etcd behind the first of three endpoints, the ledger was opened there and lacked its runs. `--offline` and
coordinators with new folders had nothing to tell them so. A coordinator that knew the real etcd waited, though two endpoints led to it.

**Cause.** [The client stayed with the etcd that answered first](ledger-copy-of-site-etcd-is-led.md), and asked no other endpoint.

**Fix.** It first asks the endpoints for their cluster IDs. It takes the one that its coordinator knew, the only one that answers, or that of most
endpoints. Otherwise it names two that differ and takes neither. A copy that alone answers still cannot be told from the real one without a mark.

**Cost.** One request for each endpoint at the start, and 1.5 s for each that hangs. A coordinator stops asking once it has found its etcd.

**Test.** `tests/storage/etcd/test_identity.py::test_a_sites_first_endpoint_is_not_believed_against_the_others`.
