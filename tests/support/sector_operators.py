"""Plans of operators on any sector, with no circuit, and random placements of them."""

from itertools import product

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.operator_passes import ClearPass
from qshard.arithmetic.plan import ARITHMETIC_VERSION, Phase, Plan
from qshard.arithmetic.terms import terms_of
from qshard.compiler.sector.leaving import leaving_terms
from qshard.compiler.sector.paulis import plan_paulis
from qshard.model.pauli import PauliSum
from qshard.placement.dealing import deal, most_shards, split
from qshard.placement.placement import _place
from qshard.rank.program import Program
from qshard.rank.state import LocalState
from qshard.state.layout import Shape, mask_of, members_of
from qshard.state.sector import Sector
from tests.support.meshes import run_on_mesh
from tests.support.sectors import in_sector, put


def heisenberg(bonds):
    return PauliSum.from_terms([(0.25, f"{p}{i} {p}{j}") for i, j in bonds for p in "XYZ"])


def random_shape(rng):
    """One pair of counts, an antidiagonal or any pairs, planned for up to 2 + 2 global bits."""
    qubits = int(rng.integers(6, 14))
    rows = int(rng.integers(2, qubits - 1))
    columns, row_axes = qubits - rows, mask_of(rng.permutation(qubits)[:rows].tolist())
    pairs = list(product(range(rows + 1), range(columns + 1)))
    chosen = [pairs[each] for each in rng.permutation(len(pairs))]
    counts = [
        [(rows // 2, columns // 2)],
        chosen[:1],
        [pair for pair in pairs if sum(pair) == sum(chosen[0])],
        chosen[:6],
    ][rng.integers(4)]
    sector = Sector(row_axes, (1 << qubits) - 1 - row_axes, tuple(sorted(counts)))
    return split(Shape(qubits, bool(rng.integers(2)), 0, sector), *rng.integers(3, size=2).tolist())


def with_labels(rng, shape):
    """With random labels of order 2, 4 or 8, and the irrep of one of its basis states."""
    plain, order = shape.sector, int(rng.choice([2, 4, 8]))
    labels = rng.integers(order, size=shape.qubits)
    labels[rng.integers(shape.qubits)] = order - 1
    sector = replace(plain, labels=tuple(labels.tolist()))
    irrep = sector.label_of(int(rng.choice(np.flatnonzero(in_sector(plain)))))
    return replace(shape, sector=replace(sector, irrep=irrep))


def global_mask_of(shape):
    return mask_of(
        axis for each in shape.sides for axis in members_of(each.axes)[each.local_bits :]
    )


def plan_of(shape, phases, analysis=()):
    return Plan(
        arithmetic_version=ARITHMETIC_VERSION,
        shape=shape,
        qubits=shape.qubits,
        parameter_count=0,
        angles=(),
        global_phase=0.0,
        operation_count=0,
        start_layout=tuple(range(shape.axes)),
        phases={"forward": Phase("gates"), **phases},
        analysis=analysis,
    )


def pauli_plan(operator, shape, closed=False):
    """Every term goes to the Pauli passes."""
    terms = terms_of(operator, shape)
    paulis = plan_paulis(terms, shape, global_mask_of(shape), closed)
    passes = ClearPass(tile=0, global_axes=paulis[0].global_axes if paulis else 0), *paulis
    leaving = leaving_terms(terms, shape.sector)
    return plan_of(shape, {"hamiltonian": Phase("operator", passes, 2, leaving=leaving)})


def placed(rng, plan):
    """On a random split that holds the tiles, with a random layout and up to 5 ranks."""
    columns, rows = (
        int(
            rng.integers(
                1 + min(3, *((side.axes & ~tile).bit_count() for tile in {0, *plan.tiles}))
            )
        )
        for side in plan.shape.sides
    )
    shape = split(plan.shape, rows, columns)
    ownership = deal(shape, min(int(rng.integers(1, 6)), most_shards(shape)))
    layout = tuple(rng.permutation(shape.axes).tolist())
    return _place(replace(plan, start_layout=layout), ownership, 0)


def run_on_state(function, plan, placement, psi, lam=None, threads=2):
    """Each rank's `function(state)`, with these full vectors in place of the circuit's."""
    program = Program(plan, placement)

    def serve(mesh):
        state = LocalState(program, mesh, threads)
        state.begin(np.zeros(0), with_lam=plan.vectors == 2)
        for vector, values in (state.work.psi, psi), (state.work.lam, lam):
            if values is not None:
                doubles = np.concatenate([values.real, values.imag])
                put(doubles, vector, placement.ownership, mesh.rank, state.layout)
        return function(state)

    # With tiny buffers, ranks and threads meet very often, and each meeting waits for a free core.
    return run_on_mesh(serve, [placement.ownership.ranks], threads=threads, deadline_s=900)
