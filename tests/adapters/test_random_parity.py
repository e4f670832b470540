"""Random circuits give the values, shapes and derivatives of the libraries' own simulators."""

import pytest
from pennylane.exceptions import DeviceError

from qshard.errors import InputError
from tests.support.random_pubs import RandomPub
from tests.support.random_qnodes import RandomQNode

BLOCK = 25
REFUSED = set()
"""The seeds that are refused, so that what works cannot become a refusal unnoticed."""


def refused_among(seeds):
    refused = set()
    for seed in seeds:
        case = (RandomQNode if seed % 4 else RandomPub)(seed)
        try:
            case.check()
        except (DeviceError, InputError):
            refused.add(seed)
        except pytest.skip.Exception:  # PyTorch is optional.
            refused |= REFUSED & {seed}
        except Exception as error:
            raise AssertionError(f"seed {seed}") from error
    return refused


@pytest.mark.parametrize(
    "first",
    [pytest.param(k, marks=[pytest.mark.slow] * (k >= 100)) for k in range(0, 5000, BLOCK)],
)
def test_random_circuits(first):
    seeds = range(first, first + BLOCK)
    assert refused_among(seeds) == REFUSED.intersection(seeds)
