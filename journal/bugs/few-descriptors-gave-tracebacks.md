# With very few descriptors, commands showed tracebacks and the wrong exit code

State: fixed

**Found by** independent testing of the command line, by a model.

**How it showed.** Under `ulimit -n` of 9 to 12, a private cluster's agent printed a traceback at each start. Under 12 or less, a command could end with exit code 1 or 2, and without naming the limit.

**Cause.** The agent could not start its fork server, and nothing caught that. Readers of runs and of input files turned the error into their own, which the command did not look behind.

**Fix.** A child process that ends for a limit says so in one line. Any error of a command that a lack of descriptors caused names the limit, with exit code 3.

**Test.** `tests/cluster/test_limits.py`, the two tests on descriptors. One of them first set its limit of 4 before Python started, which failed where a `.pth` file imports a module.
