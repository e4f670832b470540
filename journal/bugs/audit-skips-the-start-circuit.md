# Evolutions and spectra passed their audit with a wrong start

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** With one machine that computed gates wrongly, an evolution ended `done` with energies off by 3.7e-4. A spectrum did too.

**Cause.** Their proof only applied H to a random vector.

**Fix.** Audits and new machines also repeat an evolution's start and its observables in that vector, and each image of a spectrum. A spectrum is audited before each change of plan, since only the plan that made an image can repeat it.

**Test.** `tests/cluster/test_audit_table.py`. `tests/cluster/test_debts_and_doubts.py`: `test_an_evolution_s_observables_are_audited` and `test_a_green_s_function_is_audited_in_the_plan_that_makes_its_images`
