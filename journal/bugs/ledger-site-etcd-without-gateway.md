# A site's etcd without its gateway gave only "404 page not found"

State: fixed

**Found by** independent testing, by a model.

**Cause.** etcd 3.4 turns the JSON gateway on by default for flags, but not for a configuration file. It then reports itself healthy, and has no handler for `/v3/`.

**Fix.** That answer now names the gateway, and the setting that turns it on.

**Test.** `tests/storage/etcd/test_site.py::test_an_etcd_without_its_gateway_is_named`.
