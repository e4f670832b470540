# `metric` loses digits for deep circuits with shared parameters

State: open

**Found by** independent testing of the core, by a model.

**How it showed.** For 100 layers with two parameters, elements near 2,000 were off by 2.7e-9, without a warning.

**Cause.** Inferred, and not isolated: `rank/metric.py` differentiates the state by differences, and the adjoint sweep multiplies their error by the length of the other derivative. Other offsets and a step that is a power of two changed little.

**Fix.** None was tried yet. It needs exact forward derivatives, which take a further vector.

**Test.** `tests/open/test_step.py::test_the_metric_of_many_layers_with_two_parameters` is expected to fail. Its 150 layers are off by 3.9e-8, against extended precision.
