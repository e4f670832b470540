"""Random operations, and a way to run gate passes on pretend ranks in random layouts."""

import numpy as np

from qshard.arithmetic.operations import Flip, Rotation, Sign, Unitary
from qshard.compiler.gates.stages import Stage
from qshard.kernels.state.digest import checksum_of
from qshard.kernels.team import Team, allocate
from qshard.numerics.bit_tables import parities
from qshard.numerics.exact import to_floats, zero_sums
from qshard.numerics.gf2 import union
from qshard.state.layout import mask_of, members_of
from qshard.sweeps.workspace import Workspace
from tests.support.binding import bind_full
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
        count = int(rng.integers(1, 3)) + 2 * (kind == "large unitary")
        entries = rng.normal(size=(2, 1 << count, 1 << count))
        matrix = np.linalg.qr(entries[0] if real else entries[0] + 1j * entries[1])[0]
        conditions = ((mask_of(order[2:4]), 0), (1 << order[4], 1)) if "controlled" in kind else ()
        return Unitary(tuple(order[:count]), matrix.astype(complex), conditions)
    width = rng.integers(qubits - 2, qubits + 1) if kind == "wide" else rng.integers(real, 4)
    x, z = mask_of(order[:width]), mask_of(q for q in order if rng.random() < 0.3)
    if kind == "pauli":
        x, z = rng.integers(1, 1 << qubits, 2).tolist()
    if real and not (x & z).bit_count() % 2:
        z ^= x & -x
    masks = [mask_of(rng.choice(qubits, 2).tolist()) for _ in range(rng.integers(1, 5))]
    masks = [mask ^ (x & -x) * ((mask & x).bit_count() % 2) for mask in masks]
    tested = kind == "conditional" or (kind == "wide" and rng.random() < 0.3)
    conditions = tuple((mask, int(rng.integers(2))) for mask in masks if tested and mask)
    return Rotation(x, z, conditions, angle)


def random_operations(rng, qubits, count, real, kinds=KINDS):
    return [random_operation(rng, rng.choice(kinds), qubits, real, place) for place in range(count)]


def conserving_operation(rng, charges, qubits, real, angle):
    """An excitation, a swap-like unitary, or something diagonal. Other qubits may do anything."""
    moves = [rng.permutation(members_of(mask)).tolist() for mask in rng.choice(charges, 2).tolist()]
    (a, b), (c, d) = moves[0][:2], moves[1][:2]
    z = mask_of(rng.choice(qubits, 3).tolist())
    free = members_of((1 << qubits) - 1 & ~sum(charges))
    x, conditions = 1 << a | 1 << b, ((1 << a | 1 << b, 1),)
    choice = rng.random()
    if choice < 0.1:
        return Sign(z & z - 1 or z) if choice < 0.07 else Sign(z)
    if choice < 0.15:
        entries = rng.normal(size=(2, 2, 2))
        matrix = np.diag([1, 0, 0, -1]).astype(complex)
        matrix[1:3, 1:3] = np.linalg.qr(entries[0] if real else entries[0] + 1j * entries[1])[0]
        return Unitary((a, b), matrix)
    if choice < 0.2 and free:
        x, conditions = 1 << free[angle % len(free)], ()
    elif choice < 0.35 and not real:
        return Rotation(0, z, ((1 << a, 1), (1 << c, 1))[: rng.integers(3)], angle)
    elif choice > 0.6 and len({a, b, c, d}) == 4:
        x |= 1 << c | 1 << d
        conditions += ((1 << c | 1 << d, 1), (1 << a | 1 << c, 0))
    return Rotation(x, z ^ (x & -x) * (real and not (x & z).bit_count() % 2), conditions, angle)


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


def by_axis(index, layout):
    return sum((index >> bit & 1) << axis for bit, axis in enumerate(layout))


def random_layout(rng, lowest, tile, shard_bits, axes):
    others = rng.permutation(members_of((1 << axes) - 1 & ~tile)).tolist()
    split = shard_bits - tile.bit_count()
    local = [*members_of(tile & ~mask_of(lowest)), *others[:split]]
    return (*lowest, *rng.permutation(np.array(local, int)).tolist(), *others[split:])


def _random_runs(passes, rng):
    runs = []
    for before, each in zip([None, *passes], passes, strict=False):
        follows = before and before.lowest == each.lowest and before.tile and each.tile
        if follows and not each.partner and not before.partner and rng.random() < 0.6:
            runs[-1].append(each)
        else:
            runs.append([each])
    return runs


def run_passes(passes, shape, vectors, angles, rng, threads=1):
    """Each run of passes gets a layout, a shard size and a division into ranks of its own.

    `vectors` are psi, or psi and lam, by axis. Returns them, and the angles' sums.
    """
    team = _teams.get(threads) or _teams.setdefault(threads, Team(threads))
    sums = zero_sums(len(angles))
    index = np.arange(1 << shape.axes)
    for run in _random_runs(passes, rng):
        tile = union(each.tile for each in run)
        shard_bits = int(rng.integers(max(tile.bit_count(), 6), shape.axes + 1))
        layout = random_layout(rng, run[0].lowest, tile, shard_bits, shape.axes)
        before = [vector[by_axis(index, layout)] for vector in vectors]
        after = [allocate(len(index)) for _ in vectors]
        for source, target in zip(before, after, strict=True):
            target[:] = source
        for mask, value in run[0].reached:
            assert not any(vector[parities(index & mask) != value].any() for vector in vectors)
        sweep = bind_full(run, layout, shard_bits, len(vectors) == 2)
        cut = int(rng.integers(len(index) >> shard_bits)) << shard_bits
        checksum = np.array([checksum_of(before[0])])
        for first, end in [(0, cut), (cut, len(index))][not cut :]:

            def stream(streamed, flip, _, consume, first=first, end=end, before=before):
                partners = np.arange(first, end) ^ flip
                consume(0, [vector[partners] for vector in before[: len(streamed)]])

            psi, lam = (*(vector[first:end] for vector in after), None)[:2]
            fields = team, psi, lam, first, angles, sums, zero_sums(), stream
            sweep.run(Workspace(*fields, checksum=checksum))
        assert len(vectors) == 2 or checksum[0] == checksum_of(after[0])
        for each in run:
            layout = each.layout_after(layout)
        vectors = [vector[np.argsort(by_axis(index, layout))] for vector in after]
    return vectors, to_floats(sums)
