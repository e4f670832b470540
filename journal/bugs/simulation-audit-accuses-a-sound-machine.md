# A simulation's last audit accused a sound machine

State: open

**Found by** [the independent record](../record-0.5.0.md) of etcd, with seed 4 on quiet cores, at f7fd29f6.

**How it showed.** A `simulate --run` had 4 ranks on three machines. Within half a second it changed seats twice for its audit, and failed with "their rehearsals differ". A machine was set aside for an hour.
No machine computed wrongly. The same command failed in the same way from then on, since the doubt is stored. No wrong value was returned. Simulations ended normally in the other records.

**Cause.** Unknown. `Audits._differing` compares each rank's hash of a rehearsal in two seatings, and they differed twice in a row. Our untested guess is that the hash depends on the seating or on earlier work, such as which ranks share a machine.

**Not tried.** We have not reproduced it, and it has no test. Begin with the record's simulation on machines that hold 2, 1 and 1 ranks.
