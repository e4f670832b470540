"""Where the generators of a round of ADAPT-VQE go among those of earlier rounds.

At the angle 0 a generator changes nothing, wherever it stands. So it joins gates on the same
qubits, and the sweeps need no further tour of the qubits for each round. The circuit consists of
a few *layers*, each of which is one such tour. journal/adapt-insertion.md has the measurements.
"""

import numpy as np

from qshard.arrays import Ints
from qshard.chemistry.ansatz.ordering import insertion_order
from qshard.model.adaptation import Layers
from qshard.rank.pool_model import PoolModel

_LEAST_EARLY_SHARE = 0.2
"""A generator that acts on less of the state needs the amplitudes that other gates make."""


def inserted(layers: Layers, generators: Ints, model: PoolModel) -> Layers:
    """Put the `generators` that are in no layer yet into the first layer that suits them.

    The first layer takes those that act on much of the state, except for single excitations. Its
    doubles then fill only half of the state. A generator that is chosen again goes into the layer
    after its last, since next to itself it could add nothing.
    """
    return _with(_unplaced(layers, generators), layers, generators, model)


def inserted_before_singles(layers: Layers, generators: Ints, model: PoolModel) -> Layers:
    """Do the same, but keep all singles in layers of their own, after those of the doubles."""
    new, count = _unplaced(layers, generators), _layers_of_doubles(layers, generators, model)
    is_single = model.is_single[generators[new]]
    doubles = _with(new[~is_single], layers[:count], generators, model)
    return *doubles, *_with(new[is_single], layers[count:], generators, model, are_last=True)


def has_singles_last(layers: Layers, generators: Ints, model: PoolModel) -> bool:
    doubles = layers[: _layers_of_doubles(layers, generators, model)]
    return not any(model.is_single[generators[layer]].any() for layer in doubles)


def _layers_of_doubles(layers: Layers, generators: Ints, model: PoolModel) -> int:
    """Count the layers up to the last one that has more than singles."""
    only_singles = [bool(model.is_single[generators[layer]].all()) for layer in layers]
    return max((number for number, flag in enumerate(only_singles, 1) if not flag), default=0)


def _with(
    new: Ints, layers: Layers, generators: Ints, model: PoolModel, are_last: bool = False
) -> Layers:
    """Put the generators at the places `new` into layers, which open the circuit or `are_last`."""
    flips, earliest = model.flips[generators], np.zeros(len(model.flips), np.int64)
    for number, layer in enumerate(layers):
        earliest[generators[layer]] = number + 1
    added = generators[new]
    is_late = model.is_single[added] | (model.acting_shares(added) < _LEAST_EARLY_SHARE)
    targets = np.maximum(earliest[added], is_late & (not are_last))
    grown = [*layers, *[new[:0]] * (int(targets.max(initial=-1)) + 1 - len(layers))]
    for number in np.unique(targets).tolist():
        members = np.concatenate([grown[number], new[targets == number]])
        is_opening = number == 0 and not are_last
        grown[number] = members[insertion_order(flips[members], len(grown[number]), is_opening)]
    return tuple(grown)


def appended(layers: Layers, generators: Ints, model: PoolModel) -> Layers:
    """Put the `generators` that are in no layer yet into a new last layer."""
    new = _unplaced(layers, generators)
    return *layers, new[insertion_order(model.flips[generators[new]], 0, False)]


def _unplaced(layers: Layers, generators: Ints) -> Ints:
    return np.arange(sum(map(len, layers)), len(generators))
