# Adam moved angles whose derivatives were only rounding noise

State: partly fixed

**Found by** independent testing of training, by a model. The manual had named it as a limit.

**How it showed.** For H12 with singles that break its inversion symmetry, the energy of step 4 was 3.7e-4 from that of Adam's formulas. One rank and two differed by 2e-5.

**Cause.** Rotated bases leave noise of 1e-15 where a derivative is 0. Below epsilon, Adam multiplies a derivative by a million at each step. Terms that cancel leave such noise in any plan.

**Fix.** `optimizers/noise.py` sets a derivative to 0 if it is within 32 roundoffs of the Hamiltonian's weight times the parameter's slopes. We measured up to 0.28 roundoffs with rotated bases (H12 and C2 in 24 qubits), and 1.9 where 100 gates' terms cancel. The limit is held at 9e-11 until 8 roundoffs pass that. At first it shrank to one roundoff for all large weights, and independent testing found angles that moved by 0.33 in a unit such as hertz. It also found that -5e9 Z0 + 4e-7 X1 had come to converge at once, against a tolerance of 1e-8. So the limit never exceeds that tolerance, and a step that would converge although the whole gradient reaches it is taken with that gradient. The gradient that `evaluate` returns is untouched. The optimizer's state records the rule, so runs of 0.4.0 keep their bits, and their noise.

A true derivative below that limit is dropped too, also where the plan happens to compute it exactly. Telling the two apart would need the sum of the terms' sizes from every gate kernel. Giving up rotated bases for symmetric operators would have left the cancelling terms.

**The first step.** With that limit, the check that found the bug still had its last parameters 7.0e-10 off, against its 1e-10. We first thought that only giving up rotated bases could meet it, and then that no code in doubles could. Both were wrong.

| H12, against that check's oracle | Largest error of a single's first derivative | Of the last parameters |
| --- | --- | --- |
| The oracle, with the spins exchanged in H psi | 1.7e-18 | 1.5e-13 |
| The oracle, with the one-electron terms summed apart | 6.4e-17 | 1.6e-11 |
| qshard on the full vector | 2.7e-17 | 1.1e-11 |
| qshard on the sector, without rotated bases | 5.6e-17 | 1.3e-11 |
| qshard with rotated bases | 8.8e-16 | 7.0e-10 |
| The same, with the exact first gradient, on one rank or two | | 7.8e-12 |

At a Hartree-Fock state the singles' derivatives are what the mean field left over, here 2e-9 to 2e-8. Adam's first move multiplies their errors by up to 7e5, which gave 3e-10 to 5e-10, and later steps carried that along. Other passes take a determinant to another by only its own terms. Rotated bases mix in the rounding of all.

So where all parameters start at 0, on a basis state, `optimizers/first_gradient.py` sums each derivative exactly from its own terms. The run stores that gradient. Ranks take an entry only if it is the measured one but for its rounding, so it can do no more harm than that. Such a derivative moves its angle down to two roundoffs of its own terms. The cost is one more lowering of the circuit when such a run is created.

ADAPT-VQE now drops the noise of its pool's slopes too. With limits of 0 it had added generators for it.

**What remains.** From any other start, a true derivative near epsilon has its rounding magnified, and one below the limit moves no angle. Runs of 0.4.0 keep their noise, since they must keep their bits.

No program in doubles can end the first. At a minimum of 18 singles, with derivatives up to 1.5e-9, we changed only the last bit of the Hamiltonian's coefficients. By the NumPy reference, Adam's first move then changed by 1.2e-10 at the default learning rate, and by 1.2e-9 at 0.1. Giving up rotated bases does not help enough either: in the expected failure's case, it takes the error from 4.6e-9 to 1.4e-9.

For the second, one might judge each derivative by only the terms in its gate's light cone. But the others leave their rounding in it. With `ry` on six qubits and the operator Z0, 60% of the derivatives outside that cone were not 0, and they reached 4.9e-17. That limit would call them true.

**Test.** `tests/optimizers/test_first_gradient.py` and `tests/rank/test_noise.py`, which has an expected failure for each of those three.
