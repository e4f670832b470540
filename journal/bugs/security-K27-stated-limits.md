# A site's etcd is open to its clients, rank links lack forward secrecy, and a killed `--offline` leaves a copy (K27)

State: no promise broken

**Found by** a model, which tried a known limit on the real system.

**How it showed.** `status --offline` was ended while its etcd ran. SIGTERM left nothing. SIGKILL left the copy in a
folder of mode 0700, and its etcd ended. The other two follow from the design, and were not attacked.

**Cause.** qshard does not sign or encrypt what it stores, and derives the keys of rank links from the secret. A killed
process cannot remove files.

**Fix.** A small process in a session of its own removes the copy once its parent has gone (K154). The security page states the other two, and closing them would take a new format and a new handshake.

**Test.** `tests/storage/etcd/test_access.py::test_a_site_etcd_is_used_under_its_prefix`, `tests/storage/etcd/test_scratch.py`
