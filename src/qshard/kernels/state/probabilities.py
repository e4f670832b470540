"""Scans of the stored basis states: amplitudes, marginals, the largest, and seeded samples.

Each takes a grid, a row at a time. The state in row r and column i has its real part at
`starts[r] + offsets[i]`, its imaginary part `imaginary` further on (0 for a real state), and the
label `row_labels[r] ^ labels[i]`.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.state.indices import mix
from qshard.kernels.team import fetch_add, finish, take
from qshard.numerics.jit import entry, inlined
from qshard.numerics.softmath import log

MARGINAL_BITS = 60, 84
"""A marginal is summed in two integers, which count these powers of 1/2."""
_UPPER_SCALE = float(1 << MARGINAL_BITS[0])
_LOWER_SCALE = float(1 << (MARGINAL_BITS[1] - MARGINAL_BITS[0]))
_UNIT = 1 / (1 << 62)
_SCAN = "i8[::1], i8, f8[::1], i8[::1], i8[::1], i8[::1], i8[::1], i8"


@inlined
def _probability(psi: Floats, index: int, imaginary: int) -> float:
    other = psi[index + imaginary] if imaginary else 0.0
    probability: float = psi[index] * psi[index] + other * other
    return probability


@entry(f"void({_SCAN}, f8[:, ::1])")
def copy_amplitudes(
    tickets: Ints,
    thread: int,
    psi: Floats,
    starts: Ints,
    row_labels: Ints,
    offsets: Ints,
    labels: Ints,
    imaginary: int,
    parts: Floats,
) -> None:
    """Into the row of `parts` that each label names, if there is one."""
    while True:
        row = take(tickets)
        if row >= len(starts):
            return
        for i in range(len(offsets)):
            index, label = starts[row] + offsets[i], row_labels[row] ^ labels[i]
            if label < len(parts):
                parts[label, 0] = psi[index]
                parts[label, 1] = psi[index + imaginary] if imaginary else 0.0
        finish(tickets)


@entry(f"void({_SCAN}, i8[:, :, ::1])")
def add_marginals(
    tickets: Ints,
    thread: int,
    psi: Floats,
    starts: Ints,
    row_labels: Ints,
    offsets: Ints,
    labels: Ints,
    imaginary: int,
    totals: Ints,
) -> None:
    """The lowest bits of a label are its outcome."""
    outcomes = totals.shape[1]
    while True:
        row = take(tickets)
        if row >= len(starts):
            return
        start, label = starts[row], row_labels[row]
        for i in range(len(offsets)):
            scaled = _probability(psi, start + offsets[i], imaginary) * _UPPER_SCALE
            upper = np.int64(scaled)
            outcome = (label ^ labels[i]) & (outcomes - 1)
            totals[thread, outcome, 0] += upper
            totals[thread, outcome, 1] += np.int64((scaled - upper) * _LOWER_SCALE + 0.5)
        finish(tickets)


@inlined
def _ranks_below(weights: Floats, states: Ints, a: int, weight: float, state: int) -> bool:
    below: bool = weights[a] < weight or (weights[a] == weight and states[a] > state)
    return below


@inlined
def _replace_least(weights: Floats, states: Ints, weight: float, state: int) -> None:
    """In a heap whose root ranks lowest."""
    at = 0
    while 2 * at + 1 < len(weights):
        child = 2 * at + 1
        if child + 1 < len(weights):
            child += _ranks_below(weights, states, child + 1, weights[child], states[child])
        if not _ranks_below(weights, states, child, weight, state):
            break
        weights[at], states[at] = weights[child], states[child]
        at = child
    weights[at], states[at] = weight, state


@entry(f"void({_SCAN}, f8[:, ::1], i8[:, ::1])")
def keep_largest(
    tickets: Ints,
    thread: int,
    psi: Floats,
    starts: Ints,
    row_labels: Ints,
    offsets: Ints,
    labels: Ints,
    imaginary: int,
    all_weights: Floats,
    all_states: Ints,
) -> None:
    """Each thread keeps its most probable states, the lower index first among equals."""
    weights, states = all_weights[thread], all_states[thread]
    while True:
        row = take(tickets)
        if row >= len(starts):
            return
        start, label = starts[row], row_labels[row]
        for i in range(len(offsets)):
            weight = _probability(psi, start + offsets[i], imaginary)
            if _ranks_below(weights, states, 0, weight, label ^ labels[i]):
                _replace_least(weights, states, weight, label ^ labels[i])
        finish(tickets)


@inlined
def _uniform(stream: int, draw: int) -> float:
    return ((mix(stream + draw * 0x1E3779B97F4A7C15) >> 2 & (1 << 62) - 1) + 0.5) * _UNIT


@inlined
def _exponential(uniform: float) -> float:
    """-log(1 - uniform), which is never less than `uniform`."""
    if uniform < 1e-5:
        return uniform * (1 + uniform * (0.5 + uniform / 3))
    return -log(max(1 - uniform, _UNIT))


@inlined
def _append(
    count: Ints, times: Floats, states: Ints, new_times: Floats, new_states: Ints, held: int
) -> None:
    first = fetch_add(count, 0, held) if held else 0
    for place in range(min(held, len(times) - first)):
        times[first + place], states[first + place] = new_times[place], new_states[place]


@entry(f"void({_SCAN}, i8, f8, i8[::1], f8[::1], i8[::1], f8[:, ::1], i8[:, ::1])")
def list_arrivals(
    tickets: Ints,
    thread: int,
    psi: Floats,
    starts: Ints,
    row_labels: Ints,
    offsets: Ints,
    labels: Ints,
    imaginary: int,
    seed: int,
    horizon: float,
    count: Ints,
    times: Floats,
    states: Ints,
    all_new_times: Floats,
    all_new_states: Ints,
) -> None:
    """Let each state arrive as a Poisson process whose rate is its probability, until `horizon`.

    In order of time, arrivals are independent samples. They depend on the seed and the logical
    index only. `count[0]` ends as their number, even if that is more than the lists hold.
    Each thread collects arrivals in rows of its own first, so that threads seldom meet.
    """
    key, new_times, new_states = mix(seed + 1), all_new_times[thread], all_new_states[thread]
    while True:
        row = take(tickets)
        if row >= len(starts):
            return
        start, label, held = starts[row], row_labels[row], 0
        for i in range(len(offsets)):
            rate = _probability(psi, start + offsets[i], imaginary)
            stream = mix((label ^ labels[i]) ^ key)
            if _uniform(stream, 1) >= rate * horizon:
                continue
            draw, elapsed = 1, _exponential(_uniform(stream, 1))
            while elapsed < rate * horizon:
                new_times[held], new_states[held] = elapsed / rate, label ^ labels[i]
                held += 1
                if held == len(new_times):
                    _append(count, times, states, new_times, new_states, held)
                    held = 0
                draw += 1
                elapsed += _exponential(_uniform(stream, draw))
        _append(count, times, states, new_times, new_states, held)
        finish(tickets)
