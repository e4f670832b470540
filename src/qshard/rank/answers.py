"""Answering queries on the sharded state. All ranks take part, and rank 0 gets the answer."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from qshard.arrays import Complexes, Floats, Ints, Numbers
from qshard.compiler.operators.density import DensityElements
from qshard.kernels.state.probabilities import (
    MARGINAL_BITS,
    add_marginals,
    copy_amplitudes,
    keep_largest,
    list_arrivals,
)
from qshard.numerics.bit_tables import deposit_bits, extract_bits
from qshard.numerics.exact import to_float, to_floats, zero_sums
from qshard.numerics.softmath import cos, sin
from qshard.rank.algebra.grids import real_parts
from qshard.rank.collecting import add_everywhere, add_to_first_rank, joined_on_first_rank
from qshard.rank.evaluation import total
from qshard.rank.health import expect
from qshard.rank.image_densities import image_densities
from qshard.rank.queries import (
    AllAmplitudes,
    AmplitudeBlock,
    Amplitudes,
    Answer,
    Counts,
    DensityMatrices,
    Expectations,
    ImageDensities,
    Largest,
    Marginals,
    Matrices,
    NonZeros,
    Query,
    Reduced,
    Samples,
    Shots,
    States,
    Tally,
    Values,
)
from qshard.rank.reduced import reduced_band
from qshard.rank.sector_density import measure_densities
from qshard.rank.state import LocalState
from qshard.state.tapering import basis_states, copies, find_stored

_MARGINAL_ENTRIES = 1 << 20
"""For all threads together."""
_ARRIVALS_AT_ONCE = 512
_FOUND_AT_ONCE = 1 << 16
"""So that the indices and offsets stay in the cache."""


def answer_all(state: LocalState, norm: float, queries: tuple[Query, ...]) -> tuple[Answer, ...]:
    """Observables come last, since they move psi. The caller checks it for damage afterwards."""
    answers = {
        number: state.keep("results", _read(state, norm, query))
        for number, query in enumerate(queries)
        if not isinstance(query, Expectations | DensityMatrices)
    }
    if len(answers) < len(queries):
        by_spin = any(isinstance(each, DensityMatrices) and each.by_spin for each in queries)
        measured = _measure(state, norm, by_spin)
        answers = {
            number: answers.get(number) or measured[type(query)]
            for number, query in enumerate(queries)
        }
    return tuple(answers.values())


def _read(state: LocalState, norm: float, query: Query) -> Answer:
    match query:
        case Amplitudes(indices):
            return States(indices, _amplitudes(state, indices))
        case AmplitudeBlock(rows, columns):
            return NonZeros.of(_block(state, rows, columns))
        case AllAmplitudes():
            return NonZeros.of(_all_amplitudes(state))
        case Largest(count):
            indices = _largest(state, min(count, 1 << state.program.plan.qubits))
            return States(indices, _amplitudes(state, indices))
        case Samples(shots, seed):
            times, indices = _arrivals(state, shots, seed)
            return Shots(_first_of_all(state, times, indices, shots))
        case Counts(shots, seed):
            return _tally(state, shots, seed)
        case Marginals(qubits):
            probabilities = _marginals(state, qubits) / norm
            if len(probabilities):
                expect(state.program.plan, "its probabilities' sum", probabilities.sum(), 1.0)
            return Values(probabilities)
        case Reduced():
            return Values(_reduced(state, query) / norm)
        case ImageDensities(first, stop):
            return Values(image_densities(state, range(first, stop)) / norm)
    raise TypeError(f"{query} is not read from amplitudes")


def _reduced(state: LocalState, query: Reduced) -> Floats:
    plan, bands = state.program.plan, []
    for name in plan.analysis:
        state.run(name, "hamiltonian")
        chosen = plan.phases[name].passes[0].tile & ~plan.shape.imaginary_mask
        bands.append(state.keep("density matrices", reduced_band(state, chosen, query).ravel()))
    return np.concatenate(bands)


def _measure(state: LocalState, norm: float, by_spin: bool) -> dict[type, Answer]:
    plan, values = state.program.plan, []
    answers: dict[type, Answer] = {}
    for name in plan.analysis:
        if plan.phases[name].kind == "density":
            matrices = _density_matrices(state, name, norm, by_spin)
            answers[DensityMatrices] = state.keep("density matrices", matrices)
            continue
        state.work.energy_sum[:] = 0
        state.run(name, "hamiltonian")
        if plan.phases[name].kind == "operator":
            expectation = to_float(total(state, state.work.energy_sum))
            values.append(state.keep("results", state.program.mean_of(name, expectation, norm)))
    return answers | {Expectations: state.keep("results", Values(np.array(values)))}


def _density_matrices(state: LocalState, phase: str, norm: float, by_spin: bool) -> Matrices:
    plan = state.program.plan
    if plan.shape.sector:
        found = measure_densities(state, phase)
        return Matrices(*(each / norm for each in (found if by_spin else found.summed())))
    elements = DensityElements(plan.qubits // 2, plan.phases[phase].spin_order, plan.shape)
    state.work.density_sums = zero_sums(elements.sums)
    state.run(phase, "hamiltonian")
    sums = to_floats(total(state, state.work.density_sums))
    state.work.density_sums = zero_sums(0)
    return Matrices(*elements.matrices(sums / norm, by_spin))


def _amplitudes(state: LocalState, indices: Ints) -> Complexes:
    return _block(state, indices, np.zeros(1, np.int64))[:, 0].astype(complex, copy=False)


def _block(state: LocalState, rows: Ints, columns: Ints) -> Numbers:
    shape, places = state.program.plan.shape, np.argsort(state.layout).tolist()

    def physical_of(states: Ints) -> Ints:
        """Map states to physical indices.

        That is linear in their bits, so each side is mapped only once.
        """
        return deposit_bits(find_stored(shape.tapering, shape.qubits, states)[0], places)

    is_first, of_columns = state.mesh.rank == 0, physical_of(columns)
    parts = np.empty((len(rows) * is_first, len(columns), 1 if shape.real else 2))
    for first in range(0, len(rows), height := max(_FOUND_AT_ONCE // len(columns), 1)):
        physical = physical_of(rows[first : first + height] ^ shape.flipped)[:, None] ^ of_columns
        part = np.empty((*physical.shape, parts.shape[2]))
        for plane, bit in enumerate(sorted({0, state.imaginary_bit})):
            offsets = state.ownership.offsets_in(
                state.mesh.rank, physical.ravel() | bit, state.layout
            )
            part[..., plane] = np.where(offsets < 0, 0.0, state.work.psi[offsets]).reshape(
                physical.shape
            )
        add_to_first_rank(state, part)
        if is_first:
            parts[first : first + height] = part
    states = (rows[: len(parts)] ^ shape.flipped)[:, None] ^ columns if shape.tapering else None
    return _collected(state, parts, states)


def _all_amplitudes(state: LocalState) -> Numbers:
    shape, parts = state.program.plan.shape, np.zeros((1 << state.program.plan.qubits, 2))
    _scan(state, copy_amplitudes, parts, threads=state.team.size)
    add_to_first_rank(state, parts)
    parts = parts[: len(parts) * (state.mesh.rank == 0)]
    has_factors = any(each.x and (each.z or each.negative) for each in shape.tapering)
    states = np.arange(len(parts)) ^ shape.flipped if has_factors else None
    return _collected(state, parts, states)


def _collected(state: LocalState, parts: Floats, states: Ints | None) -> Numbers:
    """The user's amplitudes, from their stored real parts and any imaginary ones.

    Their basis `states` are needed if tapering puts factors on them.
    """
    shape = state.program.plan.shape
    found: Numbers = (parts.view(np.complex128) if parts.shape[-1] == 2 else parts)[..., 0]
    if states is not None:
        _, powers = find_stored(shape.tapering, shape.qubits, states.ravel())
        found = found * np.array([1, 1j, -1, -1j, 0])[powers].reshape(found.shape)
    if (count := len(copies(shape.tapering))) > 1:
        found.view(np.float64)[...] /= math.sqrt(count)
    if state.phase:
        # Each product is by a real or an imaginary number, so no CPU can round it otherwise.
        found = cos(state.phase) * found + 1j * sin(state.phase) * found
    found += 0.0
    return found


def _scan(
    state: LocalState, kernel: Any, *rest: Any, threads: int, qubits: Sequence[int] = ()
) -> None:
    """Run a kernel of `kernels.state.probabilities`. A label is a basis state, or its `qubits`.

    If a stored amplitude stands for several basis states, each gets its whole probability. With
    `qubits` only the first does.
    """
    imaginary, shape = state.imaginary_bit, state.program.plan.shape

    def labels(physical: Ints) -> Ints:
        states = basis_states(shape.tapering, shape.qubits, deposit_bits(physical, state.layout))
        states ^= shape.flipped
        return extract_bits(states, qubits) if qubits else states

    for _, grid in state.ownership.grids_of(state.mesh.rank, state.layout):
        rows, columns, distance = real_parts(grid, imaginary)
        row_labels = labels(grid.rows[rows]) ^ labels(np.zeros(1, np.int64))
        for copy in [0] if qubits else copies(shape.tapering):
            state.scan(
                kernel,
                state.work.psi[: grid.starts[-1] + len(grid.columns)],
                grid.starts[rows],
                row_labels ^ copy,
                columns,
                labels(grid.columns[columns]),
                distance,
                *rest,
                threads=threads,
            )


def _marginals(state: LocalState, qubits: tuple[int, ...]) -> Floats:
    threads = min(state.team.size, _MARGINAL_ENTRIES >> len(qubits))
    totals = np.zeros((threads, 1 << len(qubits), 2), np.int64)
    _scan(state, add_marginals, totals, threads=threads, qubits=qubits)
    for others in totals[1:]:
        totals[0] += others
    add_everywhere(state, totals[0])
    if state.mesh.rank:
        return np.zeros(0)
    upper, lower = totals[0].T
    probabilities: Floats = upper / (1 << MARGINAL_BITS[0]) + lower / float(1 << MARGINAL_BITS[1])
    for each in state.program.plan.shape.tapering:
        others = np.arange(len(probabilities)) ^ extract_bits(np.array(each.x), qubits)
        probabilities = (probabilities + probabilities[others]) / 2
    return probabilities


def _largest(state: LocalState, count: int) -> Ints:
    """States of probability zero come last, by index, whether they are stored or not."""
    threads = state.team.size
    weights, indices = np.zeros((threads, count)), np.zeros((threads, count), np.int64)
    _scan(state, keep_largest, weights, indices, threads=threads)
    found = _first_of_all(state, -weights[weights > 0], indices[weights > 0], count)
    largest = np.append(found, np.setdiff1d(np.arange(count), found))[:count]
    largest *= state.mesh.rank == 0
    add_everywhere(state, largest)
    return largest


def _arrivals(state: LocalState, shots: int, seed: int) -> tuple[Floats, Ints]:
    """Fewer than `shots` or more than `room` arrivals are each less likely than 1e-20."""
    horizon = shots + 10 * math.sqrt(shots) + 50
    room = int(horizon + 10 * math.sqrt(horizon) + 50)
    count, times, indices = np.zeros(1, np.int64), np.empty(room), np.empty(room, np.int64)
    rows = state.team.size, _ARRIVALS_AT_ONCE
    shares = len(copies(state.program.plan.shape.tapering))
    lists = seed, horizon / shares, count, times, indices, np.empty(rows), np.empty(rows, np.int64)
    _scan(state, list_arrivals, *lists, threads=state.team.size)
    return times[: count[0]] * shares, indices[: count[0]]


def _tally(state: LocalState, shots: int, seed: int) -> Tally:
    """Early arrivals are among the first `shots`, but for a chance of 1e-20, and need no order."""
    times, indices = _arrivals(state, shots, seed)
    late = times >= shots - 10 * math.sqrt(shots) - 50
    early = np.column_stack(np.unique(indices[~late], return_counts=True))
    (taken,) = state.mesh.all_reduce(np.array([np.count_nonzero(~late)]))
    last = _first_of_all(state, times[late], indices[late], shots - taken)
    del times, indices
    seen, counts = joined_on_first_rank(state, early).T
    seen, counts = np.append(seen, last), np.append(counts, np.ones_like(last))
    order = np.argsort(seen, kind="stable")  # It is quick on runs that are sorted already.
    starts = np.flatnonzero(np.diff(seen[order], prepend=-1))
    return Tally(seen[order[starts]], np.add.reduceat(counts[order], starts))


def _first_of_all(state: LocalState, keys: Floats, indices: Ints, count: int) -> Ints:
    """The `count` indices with the least keys on any rank, the lower index first among equals."""

    def least(rows: Ints) -> Ints:
        return _order(rows[:, 0].view(np.float64), rows[:, 1])[:count]

    def shorten(rows: Ints) -> Ints:
        return rows[least(rows)] if len(rows) > 1.5 * count else rows

    # A double would round an index of over 53 bits, so the keys travel as integers instead.
    own = np.column_stack([keys.view(np.int64), indices])
    rows = joined_on_first_rank(state, shorten(own), shorten)
    first: Ints = rows[least(rows), 1]
    return first


def _order(keys: Floats, indices: Ints) -> Ints:
    """Sort as `np.lexsort((indices, keys))` does, but as integers, which is ten times quicker.

    Each integer holds a rounded key above its position. Those that round alike are sorted again.
    """
    position_bits = len(keys).bit_length()
    rounded = keys / (np.abs(keys).max(initial=0.0) or 1.0)
    rounded *= 1 << (61 - position_bits)
    packed = rounded.astype(np.int64)
    packed <<= position_bits
    packed |= np.arange(len(keys))
    packed.sort()
    order: Ints = packed & ((1 << position_bits) - 1)
    packed >>= position_bits
    equal = packed[1:] == packed[:-1]
    places = np.flatnonzero(np.append(equal, False) | np.append(False, equal))
    tied = order[places]
    order[places] = tied[np.lexsort((indices[tied], keys[tied]))]
    return order
