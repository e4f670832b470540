# A job that had left its zone stayed across two

State: fixed

**Found by** an independent attempt (by a model) to break zones, before any release had them.

**How it showed.** A machine was withdrawn, and the only spare was in another zone. Steps took ten times as long, also after a replacement had joined the job's own zone.

**Cause.** Zones counted only when ranks were launched, and a job that had all its ranks had no reason to launch them again.

**Fix.** After each step, a job that lies across zones starts again if it now fits in fewer.

**Test.** `tests/cluster/test_zones.py::test_a_job_that_had_to_leave_its_zone_returns_when_there_is_room`
