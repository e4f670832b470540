# A client used its last plan again on machines of another size

State: fixed

**Found by** an independent attempt (by a model) to break lent psi and kept states, in reading the code. A test then showed it.

**How it showed.** A program kept one `Connection`, gave `ranks`, and began a second run of the same problem after the machines had been replaced. That run got the first one's plan.
So it had other last bits than the same call from a new client, and counted on spare memory that was not there. Where the old plan lent psi, or did without half storage, it could be refused although another plan fits.
`resume(replan=True)`, which that refusal advises, takes the same path.

**Cause.** `PlanMaker` keeps its last plan by a hash of the inputs, which left the machines' sizes out.

**Fix.** If the planner asked for the sizes, they are kept with the plan and compared. A small problem still costs no call to the leader.

**Test.** `tests/cluster/test_kept_states.py::test_a_client_plans_anew_for_machines_of_another_size`
