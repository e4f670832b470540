# Tiny differences that rebuilding removed counted against no budget

State: fixed

**Found by** independent testing of the manual's promises, by a model.

**How it showed.** By reading, and then with 80,000 rotations by 9e-16 after an excitation. All were dropped, which moved the state by 3.6e-11, over the stated 2.1e-11. Three times as many would pass 1e-10.

**Cause.** While a transpiled circuit is rebuilt, a difference of at most 5e-16 times the root of the number of gates multiplied was taken for the arithmetic's own rounding. Also, an error that was no number passed the test of the budget, and every later one after it.

**Fix.** Such differences now count against what the budgets leave of the 2.1e-11, and a circuit that exceeds it is not rebuilt. Counting all of them came to 5e-17 a gate, which would have cost a transpiled UCCSD of 1,200 excitations its sector. Most of that arose in products of exact gates, where no difference can be the circuit's, so each qubit's basis now knows whether it is such a product. That leaves 1.9e-17 to 3.4e-17 a gate, measured on UCCSD of 12 qubits and 40,000 gates from Qiskit's levels 1 and 3. The cost: by extrapolation, such a circuit of over 0.6 to 1.1 million gates now runs on the full vector. Stored runs keep their rules.

**Test.** `tests/compiler/gates/test_rounding.py::test_many_leaks_that_rebuilding_cannot_tell_from_its_own_rounding`, `tests/compiler/test_awkward_circuits.py::test_an_error_that_is_no_number_is_not_rounded_away`
