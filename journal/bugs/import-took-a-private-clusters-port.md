# The etcd that applies an old log could take a private cluster's port

State: fixed

**Found by** a whole run of the tests, in which one plain `train` ended with "the other end has another secret".

**How it showed.** OpenSSL said "unable to get local issuer certificate". Another qshard cluster gives "self-signed certificate in certificate chain",
since it sends its authority too. That pointed at etcd. The process that answered was not identified, so this is inferred.

**Wrong guesses.** That Linux gives one port to two sockets with `SO_REUSEADDR`: it did not in 5,000 tries. That some secrets give a bad certificate: none of 7,200 did.

**Cause.** The import found free ports by binding and closing them, and etcd bound them some time later. A private cluster that started in between could be given one.
It holds its port without listening, so etcd could still bind it.

**Fix.** Both reserve their ports by `reserve_port`, for as long as they need them.

**Test.** `test_the_ports_of_the_etcd_that_applies_a_log_are_never_free`
