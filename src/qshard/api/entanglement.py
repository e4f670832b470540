"""Reduced density matrices of some qubits or orbitals, their entropies, and mutual information."""

from collections.abc import Sequence
from itertools import combinations

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from qshard.api.connection import Connection
from qshard.api.run_states import StateSource
from qshard.arrays import Floats, Numbers
from qshard.cluster.protocol.options import Options
from qshard.errors import InputError
from qshard.model.problem import Problem
from qshard.numerics.bit_tables import extract_bits
from qshard.rank.queries import MAX_REDUCED_QUBITS, Reduced, Values
from qshard.state.layout import mask_of

_BAND_ENTRIES = 1 << 21
"""One request measures so many."""
_GROUP_QUBITS = 4
"""One matrix of two groups of sites serves all their pairs."""

Sites = Sequence[Sequence[int]]
"""The qubits of each: one for a spin, and those of spin up and spin down for an orbital."""


class ReducedState(Struct, frozen=True, eq=False):
    """The state of some qubits or orbitals. Entropies are von Neumann's, in units of ln."""

    matrix: Numbers
    """Bit k of an index is the kth qubit given. For orbitals, bits 2k and 2k + 1 are the kth one's
    spin up and spin down, and lower bits' creators stand further left."""
    weights: Floats
    """Its eigenvalues, falling."""
    entropy: float


class MutualInformation(Struct, frozen=True, eq=False):
    """The entropy S_i of each orbital or spin, and S_i + S_j - S_ij for each pair."""

    entropies: Floats
    pairs: Floats
    """Its diagonal is zero."""


def chosen_qubits(numbers: Sequence[int], sites: Sites, what: str) -> list[int]:
    """List the qubits of the sites with these numbers, and refuse a bad choice."""
    most = MAX_REDUCED_QUBITS // len(sites[0])
    if not (len({*numbers}) == len(numbers) <= most and {*numbers} <= {*range(len(sites))}):
        raise InputError(
            f"a reduced matrix takes up to {most} different {what} from 0 to {len(sites) - 1}, "
            f"and not {[*numbers]!s:.80}"
        )
    return [qubit for number in numbers for qubit in sites[number]]


class EntanglementMeter:
    """Measures reduced matrices of one state. With fermions, modes are reordered with signs."""

    def __init__(self, connection: Connection, options: Options, source: StateSource) -> None:
        self._connection, self._options, self._source = connection, options, source

    def reduced_state(self, qubits: Sequence[int], is_fermionic: bool) -> ReducedState:
        (matrix,) = self._matrices([qubits], is_fermionic)
        matrix = _traced(matrix, sorted(qubits), qubits, is_fermionic)
        return ReducedState(matrix, weights := _weights(matrix), _entropy(weights))

    def mutual_information(self, sites: Sites) -> MutualInformation:
        width, joint = len(sites[0]), np.zeros((len(sites),) * 2)
        step, every = _GROUP_QUBITS // width, range(len(sites))
        groups = [[*every[first : first + step]] for first in every[::step]]
        joined = [one + other for one, other in combinations(groups, 2)] or groups

        def qubits_of(numbers: Sequence[int]) -> list[int]:
            return [qubit for number in numbers for qubit in sites[number]]

        for own, matrix in zip(
            joined, self._matrices([*map(qubits_of, joined)], width > 1), strict=True
        ):
            for pair in *combinations(own, 2), *((site,) for site in own):
                part = _traced(matrix, sorted(qubits_of(own)), qubits_of(pair), width > 1)
                joint[pair[0], pair[-1]] = joint[pair[-1], pair[0]] = _entropy(_weights(part))
        entropies = joint.diagonal().copy()
        return MutualInformation(
            entropies, entropies[:, None] + entropies - joint - np.diag(entropies)
        )

    def _matrices(self, sets: Sequence[Sequence[int]], is_fermionic: bool) -> list[Numbers]:
        """Measure each set's, with its qubits in rising order. Only a lone one may be large."""
        source, sizes = self._source, [1 << len(each) for each in sets]
        space = source.problem.space and replace(source.problem.space, vectors=1)
        problem = Problem(source.problem.circuit, space=space, reduced=tuple(map(mask_of, sets)))
        session, bands = self._connection.session(problem, self._options, source.shape), []
        for first in range(0, max(sizes), height := _BAND_ENTRIES // max(sizes)):
            request = source.request(Reduced(first, first + height, is_fermionic))
            (answer,) = session.request(request).outcome.answers
            assert isinstance(answer, Values)
            bands.append(answer.values)
        parts = np.split(np.concatenate(bands), np.cumsum(np.square(sizes))[:-1])
        both = (part.reshape(size, size) for part, size in zip(parts, sizes, strict=True))
        return [x if (x == x.T).all() else (x + x.T) / 2 + 0.5j * (x - x.T) for x in both]


def _traced(
    matrix: Numbers, qubits: Sequence[int], kept: Sequence[int], is_fermionic: bool
) -> Numbers:
    """Bring the `kept` among a matrix's qubits to the lowest bits, and trace out the others."""
    order = [*map(qubits.index, kept), *(k for k, own in enumerate(qubits) if own not in kept)]
    if order != sorted(order):
        olds, signs = np.argsort(extract_bits(np.arange(len(matrix)), order)), np.ones(len(matrix))
        for one, other in combinations(order, 2) if is_fermionic else ():
            signs *= 1 - 2 * (olds >> one & olds >> other & (one > other))
        matrix = matrix[np.ix_(olds, olds)] * signs * signs[:, None]
    size = 1 << len(kept)
    found: Numbers = np.einsum("aiaj->ij", matrix.reshape(-1, size, len(matrix) // size, size))
    return found


def _weights(matrix: Numbers) -> Floats:
    """Diagonalise it, a number of ones at a time if no element joins two of those."""
    ones = np.bitwise_count(np.arange(len(matrix)))
    classes = ones * (not matrix[ones[:, None] != ones].any())
    blocks = (matrix[np.ix_(classes == each, classes == each)] for each in np.unique(classes))
    return np.sort(np.concatenate([*map(np.linalg.eigvalsh, blocks)]))[::-1].clip(0)


def _entropy(weights: Floats) -> float:
    return max(float(-(own := weights[weights > 0]) @ np.log(own)), 0.0)
