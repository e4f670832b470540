"""An argument of the wrong type is bad input, and no crash."""

import numpy as np
import pytest

import qshard
from qshard.chemistry import Avas

PROBLEM = qshard.Circuit(1), qshard.PauliSum.from_terms([(1.0, "Z0")])


@pytest.mark.parametrize("call", [qshard.evaluate, qshard.plan])
@pytest.mark.parametrize("gradient", ["yes", [1, 2], np.zeros(2), None, 2])
def test_gradient_is_true_or_false(call, gradient):
    with pytest.raises(qshard.InputError, match="gradient must be True or False"):
        call(*PROBLEM, gradient=gradient)


def test_numpy_s_truth_values_count(cluster):
    assert qshard.evaluate(*PROBLEM, gradient=np.True_, cluster=cluster).gradient is not None


@pytest.mark.parametrize("avas", [3, True, [1, 2], ["H 1s", None], object()])
def test_avas_takes_labels(avas):
    with pytest.raises(qshard.InputError, match=r"(?i)avas (must be a list|is text)"):
        qshard.load_molecule("H 0 0 0; H 0 0 1", avas=avas)


def test_the_threshold_of_avas_is_a_number():
    with pytest.raises(qshard.InputError, match="threshold"):
        Avas(("H 1s",), "high")
