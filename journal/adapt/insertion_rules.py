"""The rules that lost in adapt-insertion.md. Each can take the place of `rank.insertion.inserted`.

For the other nestings, change `ordering._QUBITS_PER_AVOIDED`.
"""

import numpy as np

from qshard.chemistry.ansatz.ordering import insertion_order


def into_the_first_layer(layers, generators, model):
    return _inserted(layers, generators, model, lambda generator: 0)


def with_early_singles(layers, generators, model):
    def first_layer(generator):
        return int(model.acting_shares(np.array([generator]))[0] < 0.2)

    return _inserted(layers, generators, model, first_layer)


def _inserted(layers, generators, model, first_layer):
    members = {number: list(layer) for number, layer in enumerate(layers)}
    placed = sum(map(len, layers))
    last = {generators[place]: number for number, layer in members.items() for place in layer}
    for place, generator in enumerate(generators[placed:], placed):
        number = max(first_layer(generator), last.get(generator, -1) + 1)
        members.setdefault(number, []).append(place)
    grown = (np.array(members.get(number, []), np.int64) for number in range(max(members) + 1))
    return tuple(
        layer[insertion_order(model.flips[generators[layer]], sum(layer < placed), False)]
        for layer in grown
    )
