# A molecule's plan for 256 ranks could not be cut finer, and its test had been loosened

State: fixed

**Found by** an audit of changed tests, by a model.

**How it showed.** With four global bits on each spin of 38 qubits, the plan could use 256 ranks and not 1,024, and took 2.05 MiB. The test had been changed to accept that.

**Cause.** Blocks pay a penalty if they leave no bit for further ranks. A tour that applies the terms within a spin at its stops paid none, and won by 4% of the forecast.

**Fix.** Such a tour pays 5% if it leaves no bit at all. The test has its old limits again. The cost: on 64 to 256 ranks H psi is forecast to take 1% to 4% longer, and on 256 it sends 20 vectors instead of 11. Stored runs keep their plans and rules.

**Test.** `tests/compiler/sector/test_molecular_plans.py::test_38_qubits_take_a_short_closed_tour_and_a_small_plan`
