"""The three-particle density matrix, from two-particle ones between a state and its images."""

from itertools import combinations_with_replacement

import numpy as np
from msgspec.structs import replace

from qshard.api.connection import Connection
from qshard.api.run_states import StateSource
from qshard.arrays import Floats
from qshard.chemistry import SpinOrder, from_ladder_terms, qubit_map
from qshard.cluster.protocol.options import Options
from qshard.compiler.lowering.lower import lower
from qshard.compiler.search_space import space_holding, span_of, within_counts
from qshard.errors import InputError
from qshard.model.problem import Problem
from qshard.model.response import ResponsePart
from qshard.model.search import Space
from qshard.rank.queries import ImageDensities, Values
from qshard.state.layout import mask_of

_ENTRIES_AT_ONCE = 1 << 21


def three_particle_matrix(
    connection: Connection, options: Options, source: StateSource, order: SpinOrder, two: Floats
) -> Floats:
    """Measure <p+ r+ t+ u s q> at [p, q, r, s, t, u], summed over spins. `two` is the state's.

    The bras are (E_tu + E_ut) psi. That gives each element plus the one with t and u swapped,
    which is enough for a real state, since swapping within all three pairs changes none of its.
    """
    size, modes = len(two), qubit_map(len(two), order).tolist()
    pairs = [*combinations_with_replacement(range(size), 2)]
    hops = [
        from_ladder_terms(
            (1.0, [(own[p], 1), (own[q], 0)]) for own in modes for p, q in (pair, pair[::-1])
        )
        for pair in pairs
    ]
    problem = Problem(source.problem.circuit, density_matrices=order)
    part = ResponsePart(_whole_sector(source, [*map(mask_of, modes)]), tuple(hops), False)
    session = connection.session(replace(problem, response=(part,)), replace(options, storage=None))
    sums = np.empty((size,) * 6)
    for first in range(0, len(pairs), count := max(_ENTRIES_AT_ONCE // two.size, 1)):
        stop = min(first + count, len(pairs))
        (answer,) = session.request(source.request(ImageDensities(first, stop))).outcome.answers
        assert isinstance(answer, Values)
        for number, between in enumerate(answer.values, first):
            (t, u), between = pairs[number], between + hops[number].constant * two
            for left, right in (t, u), (u, t):  # Bring E_tu into normal order.
                between[right] -= two[left]
                between[:, :, right] -= two[:, :, left]
            sums[t, u] = sums[u, t] = between
    found = sums.transpose(2, 3, 0, 1, 4, 5) + sums.transpose(2, 3, 4, 5, 0, 1)
    found -= sums.transpose(0, 1, 3, 2, 4, 5)
    found /= 2
    return found


def _whole_sector(source: StateSource, spins: list[int]) -> Space:
    """Choose the storage of the state's numbers of electrons, in all irreps."""
    circuit = source.problem.circuit
    if source.stored:
        span, is_real = span_of(source.problem), source.stored.state.shape.real
        reference, conserved = span.reference, span.conserved
    else:
        lowered = lower(circuit)
        reference, conserved, is_real = lowered.initial, lowered.conserved, lowered.real
    if not (is_real and all(sum(x for x in conserved if x & spin) == spin for spin in spins)):
        raise InputError(
            "the three-particle matrix needs a real state that keeps each spin's electrons, as "
            "those of exact, uccsd and adapt are"
        )
    span = within_counts(circuit.qubits, reference, spins)
    return replace(space_holding(Problem(circuit), span, "sector"), vectors=2)
