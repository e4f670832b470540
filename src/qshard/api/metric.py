"""The metric of a circuit's states, which is also called the quantum geometric tensor."""

from collections.abc import Iterable
from typing import Unpack

import numpy as np
from numpy.typing import ArrayLike

from qshard.api.connection import Resources, log, started
from qshard.api.inputs import CircuitLike, ParamsLike, load_params, load_point
from qshard.arrays import Complexes, Floats
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.loss import LossForm
from qshard.model.numbers import listed, whole_numbers
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.rank.requests import Evaluate

_REQUEST_S, _MOST_ROWS = 5.0, 64
"""A request takes about so long, so that a failure costs little, and has at most so many rows."""


def metric(
    circuit: CircuitLike,
    params: ParamsLike = None,
    *,
    block: Iterable[int] | None = None,
    **resources: Unpack[Resources],
) -> Complexes:
    """The matrix <d_i|d_j> - <d_i|psi><psi|d_j>, where d_i is psi's derivative by parameter i.

    Fisher's information is 4 times its real part. It takes two vectors, and one `metric_product`
    for each parameter. A `block` gives only the rows and columns with those numbers.
    """
    loaded, values = load_point(circuit, params)
    chosen = [*range(len(values))] if block is None else listed(block, "block")
    if any(isinstance(each, bool | np.bool_) for each in chosen):
        raise InputError("a block lists the numbers of parameters. For a mask, give np.flatnonzero")
    chosen = [*whole_numbers(chosen, "the block's parameters")]
    if wrong := [each for each in chosen if not 0 <= each < len(values)]:
        raise InputError(f"the circuit has {len(values)} parameters, and none numbered {wrong[0]}")
    directions = np.equal.outer(chosen, np.arange(len(values))).astype(float)
    found = _products(loaded, values, directions, resources)[:, chosen]
    return (found.T + found.conj()) / 2


def metric_product(
    circuit: CircuitLike, params: ParamsLike, direction: ArrayLike, **resources: Unpack[Resources]
) -> Complexes:
    """The `metric` times a real vector, in the time of ten forward sweeps, or 20 if complex."""
    loaded, values = load_point(circuit, params)
    product: Complexes = _products(loaded, values, load_params(direction, loaded)[None], resources)[
        0
    ]
    return product


def _products(
    circuit: Circuit, params: Floats, directions: Floats, resources: Resources
) -> Complexes:
    problem = Problem(circuit, PauliSum.from_terms([]), loss=LossForm())
    found, done, rows = np.zeros(directions.shape, complex), 0, 1
    with started(resources) as (connection, options):
        while done < len(directions):
            request = Evaluate(params, True, directions=np.array(directions[done : done + rows]))
            result = connection.session(problem, options).request(request)
            products = result.outcome.products
            assert products is not None
            found[done : done + rows] = products[:, 0] + 1j * products[:, 1]
            done += len(products)
            rows = min(
                max(int(_REQUEST_S * len(products) / (result.seconds + 1e-3)), 1), _MOST_ROWS
            )
            if done < len(directions) and result.seconds > _REQUEST_S / 2:
                log.info("%d of the metric's %d columns are done.", done, len(directions))
    return found
