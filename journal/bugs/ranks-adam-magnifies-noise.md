# Adam moved angles whose derivatives were only rounding noise

State: partly fixed

**Found by** independent testing of training, by a model. The manual had named it as a limit.

**How it showed.** For H12 with singles that break its inversion symmetry, the energy of step 4 was 3.7e-4 from that of Adam's formulas. One rank and two differed by 2e-5.

**Cause.** Rotated bases leave noise of 1e-15 where a derivative is 0. Below epsilon, Adam multiplies a derivative by a million at each step. Terms that cancel leave such noise in any plan.

**Fix.** `optimizers/noise.py` sets a derivative to 0 if it is within 32 roundoffs of the Hamiltonian's weight times the parameter's slopes. We measured up to 0.28 roundoffs with rotated bases (H12 and C2 in 24 qubits), and 1.9 where 100 gates' terms cancel. The limit is held at 9e-11 until 8 roundoffs pass that. At first it shrank to one roundoff for all large weights, and independent testing found angles that moved by 0.33 in a unit such as hertz. It also found that -5e9 Z0 + 4e-7 X1 had come to converge at once, against a tolerance of 1e-8. So the limit never exceeds that tolerance, and a step that would converge although the whole gradient reaches it is taken with that gradient. The gradient that `evaluate` returns is untouched. The optimizer's state records the rule, so runs of 0.4.0 keep their bits, and their noise.

A true derivative below that limit is dropped too, also where the plan happens to compute it exactly. Telling the two apart would need the sum of the terms' sizes from every gate kernel. Giving up rotated bases for symmetric operators would have left the cancelling terms.

The check that found the bug also demands the last parameters to 1e-10, and still fails there: they are 7e-10 off, and the energies 1.7e-12. Its first step has true derivatives of 2e-9 to 2e-8, where Adam's formula has a slope of up to 7e5, so an error of 2e-15 is enough. Only giving up rotated bases would meet that. Our test follows Adam's formulas to 1e-10 from a start without such derivatives.

**Test.** `tests/rank/test_noise.py`. For what remains, `tests/rank/test_noise.py::test_noise_moves_no_angle_in_a_run_of_an_earlier_release` and `tests/rank/test_noise.py::test_adam_follows_its_formulas_for_true_derivatives_near_epsilon` are expected to fail.
