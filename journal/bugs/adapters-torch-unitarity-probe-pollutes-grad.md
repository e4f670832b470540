# The check that a matrix stays unitary disturbed PyTorch's graph

State: fixed

**Found by** independent testing of the fixes to the adapters, by a model.

**How it showed.** A retained gradient included that of the check, hooks were called, and a checkpoint or a freed graph ended in a
`RuntimeError`. No release had this.

**Cause.** The check used `torch.autograd.grad`, whose engine fires hooks.

**Fix.** It calls the graph's nodes itself. A graph that is freed, or holds a custom backward function, is not checked.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_checking_a_matrix_in_single_precision_leaves_torchs_graph_alone`,
`tests/adapters/test_pennylane_derivatives.py::test_a_matrix_from_a_checkpoint_of_torch`
