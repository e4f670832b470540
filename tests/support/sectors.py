"""Circuits that conserve counts, and a way to put any state of a sector on real ranks."""

import numpy as np

from qshard.model.circuit import Circuit, Gate
from qshard.placement.placement import place
from qshard.rank.program import Program
from qshard.rank.state import LocalState
from tests.support.meshes import run_on_mesh
from tests.support.random_problems import random_angle

REAL_GATES = {"givens": 2, "single_excitation": 2, "fermionic_single": 2}
REAL_GATES |= {"double_excitation": 4, "fermionic_double": 4}
PHASES = {"p": 1, "rz": 1, "cp": 2, "rzz": 2, "crz": 2}


def spin_qubits(orbitals, spin_order="interleaved"):
    """The qubits of each spin."""
    qubits = np.arange(2 * orbitals)
    return (
        qubits.reshape(-1, 2).T if spin_order == "interleaved" else qubits.reshape(2, -1)
    ).tolist()


def conserving_circuit(rng, groups, ones, gates, parameters=0, real=True):
    """Sets so many `ones` in each group of qubits, and then applies gates that keep those counts.

    Two groups give a sector of two spins, and one group a sector of the total count.
    """
    qubits = 1 + max(map(max, groups))
    body = [
        Gate("x", (qubit,))
        for group, count in zip(groups, ones, strict=True)
        for qubit in rng.permutation(group)[:count].tolist()
    ]
    names = [*REAL_GATES, "cz", *([] if real else PHASES)]
    while gates:
        name = names[rng.integers(len(names))]
        on = rng.permutation(qubits).tolist()[: PHASES.get(name, 2)]
        if name in REAL_GATES:
            chosen = rng.integers(len(groups), size=REAL_GATES[name] // 2)
            pairs = np.array([rng.choice(groups[group], 2) for group in chosen])
            on = pairs.T.ravel().tolist()
        if len(set(on)) == len(on):
            body.append(
                Gate(name, tuple(on), () if name == "cz" else (random_angle(rng, parameters),))
            )
            gates -= 1
    return Circuit(qubits, [f"t{index}" for index in range(parameters)], body)


def in_sector(sector):
    """For each basis state, whether it is stored."""
    states = np.arange(1 << (sector.row_axes | sector.column_axes).bit_length())
    rows, columns = (
        np.bitwise_count(states & side) for side in (sector.row_axes, sector.column_axes)
    )
    label = np.zeros_like(states)
    for qubit, own in enumerate(sector.labels):
        label ^= own * (states >> qubit & 1)
    has_counts = np.any([(rows == k) & (columns == m) for k, m in sector.counts], axis=0)
    return has_counts & (label == sector.irrep)


def random_sector_state(rng, shape):
    """As a full complex vector."""
    size = 1 << shape.qubits
    vector = rng.normal(size=size) + (0j if shape.real else 1j * rng.normal(size=size))
    vector *= in_sector(shape.sector)
    return vector / np.linalg.norm(vector)


def logical_indices(ownership, rank, layout):
    """Of each double of the rank's shards, or -1 for padding. The imaginary axis is the highest."""
    ends = [
        ownership.format.start(s + 1) - ownership.format.start(s) for s in ownership.shards_of(rank)
    ]
    found = np.full(sum(ends), -1)
    for _, grid in ownership.grids_of(rank, layout):
        starts, rows, columns = grid.relabelled(layout)
        found[starts[:, None] + np.arange(len(columns))] = rows[:, None] | columns
    return found


def put(doubles, vector, ownership, rank, layout):
    """Fill a rank's vector from `doubles`, which go by logical index."""
    indices = logical_indices(ownership, rank, layout)
    vector[: len(indices)] = np.where(indices < 0, 0.0, doubles[indices])


def take(doubles, vector, ownership, rank, layout):
    """The reverse of `put`. Padding must be zero."""
    indices = logical_indices(ownership, rank, layout)
    own = vector[: len(indices)]
    assert not own[indices < 0].any(), "padding is not zero"
    doubles[indices[indices >= 0]] = own[indices >= 0]


def run_phase(plan, phase, psi, ranks, *, threads=1, placement=None, **options):
    """Run an operator's phase on the full vector `psi`, in place of the circuit's state.

    Returns every rank's `Workspace` sums by name, added up, and lam as a full vector.
    """
    program = Program(plan, placement or place(plan, ranks))
    ownership, doubles = program.placement.ownership, np.concatenate([psi.real, psi.imag])

    def serve(mesh):
        state = LocalState(program, mesh, threads)
        state.begin(np.zeros(plan.parameter_count), with_lam=plan.phases[phase].vectors == 2)
        state.layout = program.placement.phases["forward"].layout_after
        work = state.work
        put(doubles, work.psi, ownership, mesh.rank, state.layout)
        state.run(phase)
        state.check_copies()
        lam = np.zeros(len(doubles))
        if work.lam is not None:
            take(lam, work.lam, ownership, mesh.rank, state.layout)
        return {"energy_sum": work.energy_sum, "lam_sum": work.lam_sum, "lam": lam}

    by_rank = run_on_mesh(serve, [ownership.ranks], threads=threads, **options)
    found = {name: sum(each[name] for each in by_rank) for name in by_rank[0]}
    return found | {"lam": found["lam"][: len(psi)] + 1j * found["lam"][len(psi) :]}
