# A site's etcd is open to its clients, rank links lack forward secrecy, and a killed `--offline` leaves a copy (K27)

State: no promise broken

**Found by** a model, which tried a known limit on the real system.

**How it showed.** `status --offline` was ended while its etcd ran. SIGTERM left nothing. SIGKILL left the copy in a
folder of mode 0700, and its etcd ended. The other two follow from the design, and were not attacked.

**Cause.** qshard does not sign or encrypt what it stores, and derives the keys of rank links from the secret. A killed
process cannot remove files.

**Fix.** None. The security page states all three, and closing the first two would take a new format and a new handshake.

**Test.** `tests/storage/etcd/test_access.py::test_a_site_etcd_is_used_under_its_prefix`
