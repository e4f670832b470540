# A standing cluster refused a circuit whose angles are not finite where all parameters are 1

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** `evaluate`, `simulate` and `train` of a circuit with `asin(2 * t)` ended with exit code 2 and "parameter 0 = 1.0",
if the cluster had not measured its speeds in the last hour.

**Cause.** The measurement ran the job's passes at a made-up point.

**Fix.** It makes up the angles, and evaluates none of the circuit's expressions.

**Test.** `tests/cluster/test_measured_speeds.py::test_measuring_needs_no_point_at_which_the_circuit_is_defined`
