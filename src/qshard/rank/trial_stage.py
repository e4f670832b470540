"""The proof of a simulation: one of its stages, run on made-up amplitudes that fill the shards.

The circuit's own early states would leave most shards empty. The digest is the same on any ranks.
Runs store it, so neither the choice of the stage nor the amplitudes may change between releases.
"""

import math
from collections.abc import Iterable
from itertools import pairwise

import numpy as np

from qshard.arithmetic.plan import Phase
from qshard.arrays import Ints
from qshard.faults import fault_context
from qshard.kernels.state.making_up import make_up_grid
from qshard.kernels.state.sums import clear
from qshard.numerics.bit_tables import parities
from qshard.numerics.checksums import hash_of
from qshard.placement.passes.table import row_of
from qshard.rank.saving import run_forward_between
from qshard.rank.state import LocalState
from qshard.state.layout import Parities, Pass


def kinds_in(passes: Iterable[Pass]) -> set[type]:
    """Collect the types of the passes and of their steps, each of which has its own kernel."""
    kinds = set[type]()
    for each in passes:
        kinds |= {type(each), *row_of(each).step_kinds(each)}
    return kinds


def trial_stage(forward: Phase) -> range:
    """Choose a stage at which the state is fullest: of those with the most kinds, the shortest."""

    def merit(stage: range) -> tuple[int, int, int]:
        passes = forward.passes[stage.start : stage.stop]
        return -len(passes[0].reached), len(kinds_in(passes)), -len(stage)

    stages = [range(*ends) for ends in pairwise([0, *forward.stops, len(forward.passes)])]
    return max(stages[1:], key=merit) if stages[1:] else stages[0]


def run_trial_stage(state: LocalState) -> float:
    """Run it at the state's point, and return the norm that psi must have kept.

    The amplitudes follow from the circuit's start and from all its angles, so those are tested too.
    """
    fault_context(request="trial")
    forward = state.program.plan.phases["forward"]
    stage = trial_stage(forward)
    state.reset()
    seed = state.whole_digest() ^ hash_of([state.work.angles + 0.0])
    state.layout = [state.layout, *state.program.layouts_after["forward"]][stage.start]
    _make_up(state, seed >> 1, forward.passes[stage.start].reached if stage else ())
    norm = state.adopt().norm
    run_forward_between(state, stage.start, stage.stop)
    return norm


def _make_up(state: LocalState, seed: int, reached: Parities) -> None:
    """Leave zeros wherever the plan counts on them."""

    def keys_of(indices: Ints) -> Ints:
        classes = np.zeros_like(indices)
        for number, (mask, _) in enumerate(reached):
            classes |= parities(indices & mask).astype(np.int64) << number
        return np.stack([indices, classes])

    doubles, psi = state.program.plan.shape.stored_doubles, state.work.psi
    most = math.ldexp(1.0, -doubles.bit_length() // 2)
    wanted = sum(value << number for number, (_, value) in enumerate(reached))
    state.scan(clear, psi)
    for _, grid in state.ownership.grids_of(state.mesh.rank, state.layout):
        starts, rows, columns = grid.relabelled(state.layout)
        rows = keys_of(rows) ^ [[0], [wanted]]
        rows[0] += seed
        state.scan(make_up_grid, psi, starts, rows, keys_of(columns), most)
