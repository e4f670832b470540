"""Random operations, and a way to run gate passes on pretend ranks in random layouts."""

import numpy as np

from qshard.kernels.team import Team, allocate
from qshard.numerics.exact import to_floats, zero_sums
from qshard.planning.circuit.operations import Flip, Rotation, Sign, Unitary
from qshard.planning.circuit.stages import Stage
from qshard.planning.layout import mask_of, members_of
from qshard.sweeps.gates.sweep import bind_gates
from qshard.sweeps.workspace import Workspace
from tests.support.lowered import apply_operation

KINDS = ("rotation", "wide", "conditional", "flip", "sign", "unitary", "controlled unitary")
_teams = {}


def random_operation(rng, kind, qubits, real, angle):
    order = rng.permutation(qubits).tolist()
    if kind == "flip":
        return Flip(order[0], mask_of(order[1 : rng.choice([1, 2, 2, 2, 3, 4])]))
    if kind == "sign":
        return Sign(mask_of(order[: rng.choice([1, 2, 2, 2, 3, 4])]))
    if "unitary" in kind:
        count = int(rng.integers(1, 3))
        entries = rng.normal(size=(2, 1 << count, 1 << count))
        matrix = np.linalg.qr(entries[0] if real else entries[0] + 1j * entries[1])[0]
        conditions = ((mask_of(order[2:4]), 0), (1 << order[4], 1)) if kind != "unitary" else ()
        return Unitary(tuple(order[:count]), matrix.astype(complex), conditions)
    width = rng.integers(qubits - 2, qubits + 1) if kind == "wide" else rng.integers(real, 4)
    x, z = mask_of(order[:width]), mask_of(q for q in order if rng.random() < 0.3)
    if real and not (x & z).bit_count() % 2:
        z ^= x & -x
    masks = [mask_of(rng.choice(qubits, 2).tolist()) for _ in range(rng.integers(1, 5))]
    masks = [mask ^ (x & -x) * ((mask & x).bit_count() % 2) for mask in masks]
    tested = kind == "conditional" or (kind == "wide" and rng.random() < 0.3)
    conditions = tuple((mask, int(rng.integers(2))) for mask in masks if tested and mask)
    return Rotation(x, z, conditions, angle)


def random_operations(rng, qubits, count, real, kinds=KINDS):
    return [random_operation(rng, rng.choice(kinds), qubits, real, place) for place in range(count)]


def backwards(stages):
    return [Stage(stage.operations[::-1], stage.global_mask) for stage in reversed(stages)]


def applied(state, operations, angles):
    for operation in operations:
        state = apply_operation(state, operation, angles)
    return state


def gradient(state, lam, operations, angles):
    """Re <lam| d(state after the operations)/d(angle)>, by exact differences of each rotation."""
    states = [state]
    for operation in operations:
        states.append(apply_operation(states[-1], operation, angles))
    result = np.zeros(len(angles))
    for operation, before in zip(operations[::-1], states[-2::-1], strict=True):
        inverse = operation
        if isinstance(operation, Rotation):
            up, down = (apply_operation(before, operation, angles + s * np.pi) for s in (1, -1))
            result[operation.angle] = np.vdot(lam, up - down).real / 4
        elif isinstance(operation, Unitary):
            inverse = Unitary(operation.qubits, operation.matrix.conj().T, operation.conditions)
        lam = apply_operation(lam, inverse, -angles)
    return result


def as_doubles(state, shape):
    return state.real.copy() if shape.real else np.concatenate([state.real, state.imag])


def run_passes(passes, shape, vectors, angles, rng, threads=1):
    """Each pass gets a layout, a shard size and a division into ranks of its own.

    `vectors` are psi, or psi and lam, by axis. Returns them, and the angles' sums.
    """
    team = _teams.get(threads) or _teams.setdefault(threads, Team(threads))
    sums = zero_sums(len(angles))
    for each in passes:
        shard_bits = int(rng.integers(max(each.tile.bit_count(), 6), shape.axes + 1))
        inside = rng.permutation(members_of(each.tile & ~mask_of(each.lowest))).tolist()
        others = rng.permutation(members_of((1 << shape.axes) - 1 & ~each.tile)).tolist()
        split = shard_bits - each.tile.bit_count()
        local = rng.permutation(np.array(inside + others[:split], int)).tolist()
        layout = (*each.lowest, *local, *others[split:])
        index = np.arange(1 << shape.axes)
        logical = sum((index >> bit & 1) << axis for bit, axis in enumerate(layout))
        before = [vector[logical] for vector in vectors]
        after = [allocate(len(index)) for _ in vectors]
        for source, target in zip(before, after, strict=True):
            target[:] = source
        sweep = bind_gates([each], layout, shape, shard_bits, len(vectors) == 2)
        cut = int(rng.integers(len(index) >> shard_bits)) << shard_bits
        for first, end in [(0, cut), (cut, len(index))][not cut :]:

            def stream(streamed, flip, _, consume, first=first, end=end, before=before):
                partners = np.arange(first, end) ^ flip
                consume(0, [vector[partners] for vector in before[: len(streamed)]])

            psi, lam = (*(vector[first:end] for vector in after), None)[:2]
            sweep.run(Workspace(team, psi, lam, first, angles, sums, zero_sums(), stream))
        vectors = [vector[np.argsort(logical)] for vector in after]
    return vectors, to_floats(sums)
