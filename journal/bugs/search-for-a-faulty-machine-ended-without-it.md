# The search for a faulty machine ended without it if the job had a spare

State: fixed

**Found by** an independent record of clients under faults, by a model. Release 0.4.0 has it too.

**How it showed.** One of six machines damaged the amplitudes of a job on four. The job moved to sound machines, and the search ended with no quarantine. Each later run failed three times on that machine. No value was wrong.

**Cause.** The search only left machines out, and a job prefers those that it already has. So the last suspects were never tried, and none failed beside cleared machines. The tests gave a job every machine that was not left out.

**Fix.** A job takes the suspects that it does not leave out before other machines. Only its saved files and its position count for more.

**Cost.** Such a job now starts its ranks a few more times, and fails at least once more, as a job without spares does.

**Test.** `tests/cluster/test_fault_search.py::test_a_job_with_spares_goes_back_to_its_suspects`
