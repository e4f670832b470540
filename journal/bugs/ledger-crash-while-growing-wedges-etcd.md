# A power cut while etcd grew from one member stopped it for good

State: fixed

**Found by** independent testing of the ledger's fixes, by a model.

**How it showed.** The power failed just after a lone member had added a second. The ledger never served again, named no
cause, and `sole-survivor` did not help.

**Cause.** The list of members on the disk, which [a fix](ledger-replaced-host-stays-a-member.md) had brought in, is
recorded a second late. It said that one member was a majority, so the second was never started.

**Fix.** Members that the log itself adds count too. Of two voters each holds every committed entry, so if all answer and
no node objects, the empty one takes its identity after `regroup_s`, with no operator.

**Test.** `tests/storage/etcd/test_generations.py::test_a_power_cut_during_a_growth_heals`

**Later.** [Importing into a new generation](../ledger-generations.md) replaced this fix, and the tests named here replaced its own.
