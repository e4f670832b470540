"""A rank's part of the state, and the phases that move it forward."""

from collections.abc import Iterable
from functools import partial
from typing import Any

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.exchange.mesh import Mesh
from qshard.exchange.shuffle import shuffle
from qshard.faults import fault_context, fault_point
from qshard.kernels.state.digest import COARSE_BITS, FINE_BITS, KEY_MULTIPLIER, digest_shards
from qshard.kernels.state.indices import spread
from qshard.kernels.state.sums import TICKET_DOUBLES, add_moments, clear
from qshard.kernels.team import Team
from qshard.numerics.exact import zero_sums
from qshard.planning.layout import bits_of
from qshard.planning.moves import Remap, Shuffle
from qshard.rank.program import BoundRun, Instruction, Program
from qshard.rank.stopwatch import Stopwatch
from qshard.sweeps.workspace import Workspace

_BLOCK_BITS = 10
_DOUBLES_PER_THREAD = 1 << 17
"""A plain trip through fewer than this is over before another thread could start."""
_INJECTED_DAMAGE = 1e-3


class LocalState:
    def __init__(self, program: Program, mesh: Mesh, threads: int) -> None:
        self.program = program
        self.mesh = mesh
        self.ownership = program.placement.ownership
        self.layout = program.placement.start_layout
        self.phase = 0.0
        self.file_progress = 0
        self.stopwatch = Stopwatch()
        self.team = Team(threads)
        self.team.scratch(program.scratch_doubles)
        self._vectors = mesh.allocate(self.ownership, program.plan.vectors, self.team)
        self.work = Workspace(
            team=self.team,
            psi=self._vectors[0],
            lam=None,
            first_index=self.ownership.first_index(mesh.rank),
            angles=np.zeros(0),
            angle_sums=zero_sums(len(program.plan.angles)),
            energy_sum=zero_sums(),
            stream=partial(mesh.stream, self.ownership, self.team),
        )

    def begin(self, params: Floats, with_lam: bool = False) -> None:
        """Take a new point. The amplitudes stay as they are."""
        self.work.angles = self.program.tape.values(params)
        self.phase = float(self.program.global_phase.values(params)[0])
        self.work.lam = self._vectors[1] if with_lam else None
        work = self.work
        for sums in work.angle_sums, work.energy_sum, work.lam_sum, work.lam_dropped:
            sums[...] = 0

    def note_file_progress(self) -> None:
        self.file_progress += 1

    def reset(self) -> None:
        """Make psi the plan's initial basis state."""
        self.layout = self.program.placement.start_layout
        self.scan(clear, self.work.psi)
        self.work.psi[self.offsets_of_basis_state("forward")] = 1.0

    def offsets_of_basis_state(self, phase: str) -> list[int]:
        """Where the phase's basis state lies in this rank's vectors: one place, or none."""
        axes = self.program.plan.phases[phase].basis_state
        offset = bits_of(axes, self.layout) - self.work.first_index
        return [offset] if 0 <= offset < len(self.work.psi) else []

    def run(self, phase: str, label: str | None = None, part: slice = slice(None)) -> None:
        """Run a phase, or `part` of its instructions, and charge the time to `label`."""
        fault_context(phase=label or phase)
        with self.stopwatch.timing(label or phase):
            self.execute(self.program.phases[phase][part])

    def execute(self, instructions: Iterable[Instruction]) -> None:
        live = self._vectors[: 1 if self.work.lam is None else 2]
        for each in instructions:
            match each:
                case Remap(swaps, vectors):
                    with self.stopwatch.timing("exchange"):
                        self.mesh.remap(live[:vectors], swaps, self.ownership, self.team)
                    self.layout = each.layout_after(self.layout)
                case Shuffle(before, after, vectors):
                    shuffle(live[:vectors], before, after, self.ownership.shard_bits, self.team)
                    self.layout = after
                case BoundRun(sweep, after):
                    sweep.run(self.work)
                    self.layout = after
                    for name, vector in zip(("psi", "lam"), live, strict=False):
                        if fault_point("memory.amplitude", vector=name):
                            vector[len(vector) // 3] += _INJECTED_DAMAGE

    def scan(
        self, kernel: Any, values: Floats, *arguments: Any, threads: int | None = None
    ) -> None:
        """Run a team kernel that makes one plain trip through `values`."""
        useful = -(-len(values) // _DOUBLES_PER_THREAD)
        self.team.run(kernel, values, *arguments, threads=min(useful, threads or useful))

    def moments(self, values: Floats) -> Ints:
        """Two exact sums: of this rank's values, and of their squares."""
        totals = zero_sums(self.team.size, 2)
        self.scan(add_moments, values, totals)
        both: Ints = totals.sum(axis=0)
        return both

    def whole_digest(self) -> int:
        own = np.array([sum(self.digest()[0]) % (1 << 64)], np.uint64)
        return int(self.mesh.all_reduce(own.view(np.int64)).view(np.uint64)[0])

    def digest(self) -> tuple[list[int], float]:
        """The digest of each of this rank's shards, and the norm of the whole state."""
        layout = self.layout
        shard_bits = self.ownership.shard_bits
        keys = (spread(layout[: min(_BLOCK_BITS, shard_bits)]) + 1) * KEY_MULTIPLIER
        digests = np.zeros(len(self.work.psi) >> shard_bits, np.int64)
        norm = np.zeros(3, np.int64)
        ticket_doubles = min(TICKET_DOUBLES, 1 << shard_bits)
        where = self.work.first_index, np.array(layout, np.int64)
        self.scan(digest_shards, self.work.psi, *where, keys, ticket_doubles, digests, norm)
        coarse, upper, lower = self.mesh.all_reduce(norm).tolist()
        fine = (coarse << FINE_BITS - COARSE_BITS) + (upper << 32) + lower
        return digests.view(np.uint64).tolist(), fine / (1 << FINE_BITS)
