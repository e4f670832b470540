"""Operators for tests, a plain way to apply them, and a single-process stage for their passes."""

from itertools import pairwise

import numpy as np

from qshard.chemistry.molecule import Molecule
from qshard.compiler.operators import rotated_tours
from qshard.compiler.operators.planner import plan_hamiltonian
from qshard.kernels.team import Team, allocate
from qshard.model.pauli import PauliSum
from qshard.numerics.exact import to_float, zero_sums
from qshard.numerics.jit import load_entries
from qshard.state.layout import members_of
from qshard.state.ownership import even_bounds
from qshard.sweeps.workspace import Workspace
from tests.support.binding import bind_full

_teams = {}


def pauli_sum(terms):
    """From {(x, z): coefficient}."""
    keys = sorted(key for key, value in terms.items() if key != (0, 0) and value)
    x, z = np.array(keys, np.int64).reshape(-1, 2).T.copy()
    return PauliSum(0.0, x, z, np.array([terms[key] for key in keys], float))


def random_paulis(rng, qubits, count, widest, real):
    terms = {}
    while len(terms) < count:
        support = rng.choice(qubits, rng.integers(1, widest + 1), replace=False)
        x = sum(1 << int(qubit) for qubit in support if rng.random() < 0.8)
        for _ in range(rng.integers(1, 12)):
            z = int(rng.integers(1 << qubits))
            if not real or (x & z).bit_count() % 2 == 0:
                terms[x, z] = rng.normal()
    return pauli_sum(terms)


def random_state(rng, qubits, real):
    state = rng.normal(size=1 << qubits) + (0 if real else 1j * rng.normal(size=1 << qubits))
    return state / np.linalg.norm(state)


def apply_plainly(operator, state):
    """Term by term, with each sign vector made from its two halves."""
    index = np.arange(len(state))
    split = len(state).bit_length() // 2
    high, low = index[: len(state) >> split] << split, index[: 1 << split]
    result = np.zeros(len(state), complex)
    for x in np.unique(operator.x):
        z, values = operator.z[operator.x == x], operator.coefficients[operator.x == x]
        values = values * 1j ** np.bitwise_count(x & z).astype(int)
        signs = [1.0 - 2 * (np.bitwise_count(half[:, None] & z) & 1) for half in (high, low)]
        result[index ^ x] += np.einsum("ht,lt->hl", signs[0] * values, signs[1]).ravel() * state
    return result


def as_doubles(state, shape):
    return state.real.copy() if shape.real else np.concatenate([state.real, state.imag])


def rearranged(vector, before, after):
    top = len(before) - 1
    order = [top - before.index(axis) for axis in reversed(after)]
    result = allocate(len(vector))
    result[:] = vector.reshape([2] * len(before)).transpose(order).ravel()
    return result


def random_layout(rng, each, shape, shard_bits):
    """Any layout that meets the pass's needs."""
    needed = members_of(each.tile | shape.imaginary_mask)
    others = [int(axis) for axis in rng.permutation(shape.axes) if axis not in needed]
    local = [axis for axis in needed if axis not in each.lowest] + others
    inner = shard_bits - len(each.lowest)
    return (*each.lowest, *rng.permutation(local[:inner]).tolist(), *local[inner:])


def stream_from(psi, first_index, doubles):
    def stream(vectors, flip, tile_bits, consume):
        assert flip % (1 << tile_bits) == 0
        for offset in range(0, doubles, 1 << tile_bits):
            start = first_index + offset ^ flip
            consume(offset, [psi[start : start + (1 << tile_bits)].copy()])

    return stream


def team_of(threads):
    load_entries()
    return _teams.get(threads) or _teams.setdefault(threads, Team(threads))


def run_passes(passes, shape, doubles, rng, *, ranks=1, threads=1, with_lam=True, global_bits=None):
    """(lam, energy). Ranks take turns, in a random layout that changes only when it must."""
    shard_bits = shape.axes - (shape.global_bits if global_bits is None else global_bits)
    bounds = [bound << shard_bits for bound in even_bounds(1 << shape.axes - shard_bits, ranks)]
    natural = layout = tuple(range(shape.axes))
    psi, lam = doubles, np.full(len(doubles), np.nan)
    energy, lam_sum = zero_sums(), zero_sums()
    passes, copies = list(passes), np.zeros(1, np.int64)
    drift = 1e-15 * any(each.turns_psi for each in passes)
    while passes:
        before, layout = layout, random_layout(rng, passes[0], shape, shard_bits)
        psi, lam = rearranged(psi, before, layout), rearranged(lam, before, layout)
        run, first = [], layout
        while passes and _fits(passes[0], layout, shard_bits):
            run.append(passes.pop(0))
            layout = run[-1].layout_after(layout)
        sweep = bind_full(run, first, shard_bits)
        for start, stop in pairwise(bounds):
            part = lam[start:stop] if with_lam else None
            stream = stream_from(psi, start, stop - start)
            unused = np.empty(0), zero_sums(0)
            team = team_of(threads)
            fields = team, psi[start:stop], part, start, *unused, energy, stream
            sweep.run(Workspace(*fields, lam_sum=lam_sum, copies=copies))
    assert not copies[0]
    np.testing.assert_allclose(rearranged(psi, layout, natural), doubles, atol=drift, rtol=0)
    if with_lam:
        assert abs(to_float(lam_sum) - lam.sum()) < 1e-9
    return rearranged(lam, layout, natural), to_float(energy)


def _fits(each, layout, shard_bits):
    local = set(layout[:shard_bits]) >= set(members_of(each.tile))
    return local and layout[: len(each.lowest)] == each.lowest


def random_molecule(rng, orbitals, *, restricted=True, irreps=1):
    """With several irreps, integrals vanish as a point group would make them."""
    one = rng.normal(size=(() if restricted else (2,)) + (orbitals,) * 2)
    two = rng.normal(size=(() if restricted else (3,)) + (orbitals,) * 4) / orbitals
    labels = rng.integers(irreps, size=orbitals)
    pairs = labels[:, None] ^ labels
    one = (one + one.swapaxes(-1, -2)) * (pairs == 0)
    two = two + two.swapaxes(-1, -2)
    two = two + two.swapaxes(-3, -4)
    two = (two + np.moveaxis(two, (-1, -2), (-3, -4))) * (pairs[:, :, None, None] == pairs)
    return Molecule.from_integrals(0.0, one, two, (orbitals // 2, orbitals // 2))


def check_against_numpy(operator, shape, rng, *, ranks=1, state=None, home=0, tour="closed"):
    """The plan must give the right result, with the same bits however it is placed."""
    plan = plan_hamiltonian(operator, shape, entry_global_mask=home, tour=tour)
    if state is None:
        state = random_state(rng, shape.qubits, shape.real)
    moved = np.arange(len(state))
    for flip in plan.basis_change:
        moved ^= (moved & flip.controls == flip.controls) << flip.target
    back = np.argsort(moved)
    doubles = as_doubles(state[back], shape)
    expected = as_doubles(apply_plainly(operator, state)[back], shape)

    lam, energy = run_passes(plan.passes, shape, doubles, rng, ranks=ranks)
    np.testing.assert_allclose(lam, expected, atol=1e-12, rtol=0)
    assert abs(energy - doubles @ expected) < 1e-12

    other_lam, other_energy = run_passes(plan.passes, shape, doubles, rng, threads=3, global_bits=0)
    assert np.array_equal(lam, other_lam)
    assert energy == other_energy
    alone = run_passes(plan.passes, shape, doubles, rng, ranks=ranks, with_lam=False)[1]
    if any(each.turns_psi for each in plan.passes):
        assert abs(alone - energy) < 1e-13
        energy = run_passes(plan.passes, shape, doubles, rng, with_lam=False, global_bits=0)[1]
    assert energy == alone
    return plan


def force_rotated_bases(monkeypatch, visits=None):
    """Give small full vectors the passes of large ones, with so many visits or else the most."""

    def cost(tour):
        return -1e6 + 1e4 * abs(len(tour.visits) - (visits or 9))

    monkeypatch.setattr(rotated_tours, "_FEWEST_AXES", 0)
    monkeypatch.setattr(rotated_tours, "_FEWEST_SHARD_BITS", 0)
    monkeypatch.setattr(rotated_tours, "rotated_nanoseconds", cost)
    monkeypatch.setattr("qshard.compiler.operators.planner._lending", lambda *_: None)
