"""A rank's part of the state, and the phases that move it forward."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import cache, cached_property, partial
from hashlib import sha256
from itertools import groupby
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arrays import Floats, Ints
from qshard.errors import CorruptionError, InputError
from qshard.exchange.column_shuffle import shuffle_columns
from qshard.exchange.mesh import Mesh
from qshard.exchange.replay import Replay
from qshard.exchange.shuffle import shuffle
from qshard.faults import INJECTED_DAMAGE, fault_context, fault_point, memory_fault_point
from qshard.kernels.state import lookup  # noqa: F401  It must be loaded before ranks are forked.
from qshard.kernels.state.digest import (
    COARSE_BITS,
    FINE_BITS,
    KEY_MULTIPLIER,
    checksum_of,
    digest_grid,
)
from qshard.kernels.state.sums import add_moments, clear
from qshard.kernels.team import Team
from qshard.numerics.bit_tables import extract_bits
from qshard.numerics.custody import Custody, ValueSeal
from qshard.numerics.exact import zero_sums
from qshard.numerics.seals import Seal, arrays_in, sealed_cache
from qshard.placement.costs import MOST_CORE_SHARE
from qshard.placement.direct_runs import Travelling
from qshard.placement.excursions import ExcursionStep, interwoven
from qshard.placement.moves import Action, PassRange, Remap, Shuffle
from qshard.placement.overlap import Instruction, overlapped
from qshard.placement.pipeline import ComputeSlice, PipelinedRemap, Wait
from qshard.placement.short_runs import in_short_runs
from qshard.placement.timing import Workload
from qshard.rank.background import BackgroundPasses
from qshard.rank.excursions import start_on_overflow
from qshard.rank.orbital_rotation import SinglesRotation, turned
from qshard.rank.program import Program
from qshard.rank.progress import Timeline
from qshard.rank.refilling import refilled
from qshard.rank.stopwatch import Stopwatch
from qshard.state.layout import Layout, bits_of
from qshard.state.shard_format import Grid
from qshard.state.slices import WHOLE, Piece, Slice
from qshard.sweeps.workspace import Workspace

_DOUBLES_PER_THREAD = 1 << 17
"""A plain trip through fewer than this is over before another thread could start."""
_DENSITY_PARTS = 16
"""Density passes have no good forecast, so they run in parts whose pace shows the time left."""

AnyInstruction: TypeAlias = Instruction | ExcursionStep


class Digest(NamedTuple):
    """What one trip through psi finds."""

    shards: list[int]
    """For each of this rank's."""
    norm: float
    """Of the whole state."""
    exact_norm: str
    """In units of 2^-FINE_BITS, as text, since it is too long to encode. No order or sign of the
    amplitudes changes it."""
    unexplained: int = 0
    """The whole state's checksum, less that which the gate passes have kept up."""


class LocalState:
    """`threads` is their number, or a team that has served an earlier program."""

    def __init__(self, program: Program, mesh: Mesh, threads: int | Team) -> None:
        self.mesh = mesh
        self.custody = Custody()
        self.keep = self.custody.keep
        self._phase = np.zeros(1)
        self._seals: list[Seal] = []
        self._integral_seals: list[Seal] = []
        self.integrals: SpinIntegrals | None = None
        """The Hamiltonian's at this point, if they depend on it."""
        self._piece_hashes: dict[Program, tuple[bytes, ValueSeal]] = {}
        self.file_progress = 0
        self.stopwatch = Stopwatch()
        self.timeline = Timeline(
            mesh.rank, lambda: (self.stopwatch.total("exchange"), mesh.bytes_sent)
        )
        self.team = threads if isinstance(threads, Team) else Team(threads)
        self.replay = mesh.replay = Replay(lambda: self.team.progress)
        self._set_up(program)

    def _set_up(self, program: Program) -> None:
        mesh, self.program = self.mesh, program
        self.ownership = program.placement.ownership
        self.layout = program.placement.start_layout
        self.drop_integrals()
        self.team.scratch(program.scratch_doubles)
        self.instructions = cache(self._arrange)
        self._compare_pieces_once = cache(self._compare_pieces)
        self._offsets = sealed_cache()(self._find_offsets)
        self.digest_keys = sealed_cache(2)(self._make_digest_keys)
        self._vectors = mesh.allocate(self.ownership, program.plan.vectors, self.team)
        home, *overflow = self.ownership.ranges_of(mesh.rank)
        shard_bits = self.ownership.shard_bits
        self.work = Workspace(
            team=self.team,
            psi=self._vectors[0],
            lam=None,
            first_index=home.start << shard_bits,
            rank=mesh.rank,
            angles=np.zeros(0),
            angle_sums=zero_sums(program.combinations.angle_count),
            energy_sum=zero_sums(),
            stream=self._stream,
            exchange_buffers=self._exchange_buffers,
            overlaps=len(set(mesh.machines)) > 1,
            overflow=(len(home) << shard_bits, overflow[0].start << shard_bits)
            if overflow
            else None,
        )

    @contextmanager
    def running(self, program: Program) -> Iterator[None]:
        """Give the vectors' memory to another program for a while. Their amplitudes are lost."""
        own, timeline = self.program, self.timeline
        self.timeline = Timeline(self.mesh.rank, lambda: (0.0, 0))
        self._change_to(program)
        yield
        program.seal.check()
        self._change_to(own)
        self.timeline = timeline

    def _change_to(self, program: Program) -> None:
        self.check_seals()
        self.check_copies()  # It waits for all ranks, whose new vectors may lie over others' old.
        del self.work, self._vectors
        self._set_up(program)

    @property
    def progress(self) -> int:
        """A number that changes for as long as this rank gets work done. For any thread."""
        return self.team.progress + self.file_progress + self.mesh.progress

    @property
    def phase(self) -> float:
        """The circuit's state is exp(i phase) times psi."""
        return float(self._phase[0])

    @property
    def imaginary_bit(self) -> int:
        """As a mask of the physical index. It is 0 for a real state."""
        return bits_of(self.program.plan.shape.imaginary_mask, self.layout)

    @property
    def vectors(self) -> list[Floats]:
        return self._vectors

    @property
    def seals(self) -> list[Seal]:
        return [*self._seals, *self._integral_seals]

    @property
    def sums(self) -> list[Any]:
        """List every array of the workspace but the vectors, in a fixed order."""
        fields = vars(self.work).items()
        return arrays_in(*(value for name, value in fields if name not in ("team", "psi", "lam")))

    @property
    def point(self) -> tuple[Floats, Floats, bool]:
        """Return all angles, the global phase, and whether lam is in use."""
        return self.work.angles, self._phase, self.work.lam is not None

    @point.setter
    def point(self, point: tuple[Floats, Floats, bool]) -> None:
        for seal in self._seals:
            seal.check()
        self.work.angles, self._phase, with_lam = point
        self._seals = [Seal("angles", (self.work.angles, self._phase))]
        self.work.lam = self._vectors[1] if with_lam else None

    def begin(self, params: Floats, with_lam: bool = False) -> None:
        """Take a new point. The amplitudes stay as they are."""
        angles, phase = self.program.tape.values(params), self.program.global_phase.values(params)
        if fault_point("defect.angle"):
            angles += INJECTED_DAMAGE
        self.take_angles(angles, phase, with_lam)
        if last := self.program.plan.last_singles:
            self.take_integrals(
                lambda: turned(last.integrals, SinglesRotation(last, self.work.angles).matrices)
            )

    def take_integrals(self, compute: Callable[[], SpinIntegrals]) -> None:
        """Refill the Hamiltonian's tables, which then stay until they are dropped."""
        assert not self.program.plan.has_late_terms
        for seal in self._integral_seals:
            seal.check()
        self._sweeps, self._integral_seals = self.program.sweeps, []  # Free the last tables first.
        self.integrals, sweep, self._integral_seals = refilled(self.program, compute)
        self._sweeps = self.program.sweeps | {"hamiltonian": sweep}

    def drop_integrals(self) -> None:
        """Go back to the plan's own tables."""
        self._sweeps, self._integral_seals, self.integrals = self.program.sweeps, [], None

    def check_seals(self) -> None:
        """Check the point's angles and integrals, after their last use."""
        for seal in self.seals:
            seal.check()

    def take_angles(self, angles: Floats, phase: Floats, with_lam: bool) -> None:
        """They need not be those of any point."""
        self.point = self.program.combinations.after(angles), phase, with_lam
        work = self.work
        squares = work.dropped_squares, work.late_square
        for sums in work.angle_sums, work.energy_sum, work.lam_sum, *squares:
            sums[...] = 0

    @contextmanager
    def as_psi(self, index: int) -> Iterator[None]:
        """Let one of the rank's vectors stand in for psi, to be loaded, digested or saved."""
        checksum, self.work.psi = self.work.checksum.copy(), self._vectors[index]
        yield
        if index:
            self.work.checksum[:], self.work.psi = checksum, self._vectors[0]

    def note_file_progress(self) -> None:
        self.file_progress += 1

    def reset(self) -> None:
        """Make psi the state at which the plan starts."""
        self.layout = self.program.placement.start_layout
        self.scan(clear, self.work.psi)
        offsets, values = self.start_of("forward")
        self.work.psi[offsets], self.work.checksum[0] = values, checksum_of(values)

    def start_of(self, phase: str) -> tuple[Ints, Floats]:
        """This rank's offsets and values of the state at which a sweep starts, or is undone."""
        return self._offsets(self.program.plan.phases[phase].basis_state, self.layout)

    def _find_offsets(self, basis_state: int, layout: Layout) -> tuple[Ints, Floats]:
        plan, axes, values = self.program.plan, np.array([basis_state]), np.ones(1)
        if plan.start:
            axes, values = plan.start.states, plan.start.amplitudes.real
        if plan.start and not plan.shape.real:
            axes = np.append(axes, axes | plan.shape.imaginary_mask)
            values = np.append(values, plan.start.amplitudes.imag)
        offsets = self.ownership.offsets_in(self.mesh.rank, extract_bits(axes, layout), layout)
        return offsets[offsets >= 0], values[offsets >= 0]

    def run(self, phase: str, label: str | None = None, part: slice = slice(None)) -> None:
        """Run a phase, or `part` of its actions, and charge the time to `label`."""
        fault_context(phase=label or phase)
        self.timeline.enter(phase)
        if self.mesh.exchanger.tcp:
            self.replay.result_of(None, self._compare_pieces_once)
        with self.stopwatch.timing(label or phase), self.custody.resting():
            instructions = self.instructions(phase, part.start, part.stop)
            self.execute(self._overlapping_if_it_pays(instructions), phase)

    def skip(self, phase: str) -> None:
        """Make only the moves of a phase that just measures, if the plan has it."""
        self.execute(self.moves_of(phase), phase)

    def moves_of(self, phase: str) -> list[Action]:
        placed = self.program.placement.phases.get(phase)
        actions = placed.actions if placed else ()
        return [action for action in actions if not isinstance(action, PassRange)]

    def _overlapping_if_it_pays(
        self, instructions: Iterable[AnyInstruction]
    ) -> Iterator[AnyInstruction]:
        """Yield plain actions in place of pipelines, if sending keeps the cores busy.

        Any remap may time the network anew, but those that share halves of a pass must go alike.
        """
        is_busy = False
        for instruction in instructions:
            if not isinstance(instruction, PipelinedRemap):
                yield instruction
                continue
            if instruction.before.half is None:
                is_busy = self.replay.result_of(bool, self._is_busy)
            yield from instruction.actions if is_busy else [instruction]

    def _is_busy(self) -> bool:
        return self.mesh.exchanger.core_share > MOST_CORE_SHARE

    def execute(self, instructions: Iterable[AnyInstruction], phase: str = "forward") -> None:
        for instruction in instructions:
            self.replay.pause_point(phase)
            self.layout = self.replay.result_of(Layout, self._carry_out, instruction, phase)

    def _carry_out(self, instruction: AnyInstruction, phase: str) -> Layout:
        fault_context(overlapped=int(isinstance(instruction, PipelinedRemap)))
        if isinstance(instruction, PipelinedRemap):
            self._overlap(instruction, phase)
            for action in instruction.actions:
                self._note(action, phase)
        elif isinstance(instruction, ExcursionStep):
            finish = start_on_overflow(self, instruction.action, self._sweeps[phase], phase)
            for action in instruction.beside:
                self._carry_out(action, phase)
            finish()
        else:
            self._compute(instruction, phase, WHOLE)
            self._note(instruction, phase)
        return self.layout

    def _arrange(self, phase: str, start: int | None, stop: int | None) -> Sequence[AnyInstruction]:
        placed = self.program.placement.phases[phase]
        actions, has_excursions = placed.actions[start:stop], bool(placed.excursions)
        plan, machines, costs = self.program.plan, self.mesh.machines, self.program.placement.costs
        order: Sequence[Instruction] = actions
        if self.mesh.exchanger.tcp:
            order = overlapped(
                plan, phase, actions, self.ownership, machines, costs, has_excursions
            )
        if self.replay.at_pause_point:
            order = list(in_short_runs(plan, phase, order, self.ownership))
        if not has_excursions:
            return order
        workload = Workload(plan, self.ownership)
        return list(interwoven(order, placed, slice(start, stop), plan.phases[phase], workload))

    @property
    def hash_of_pieces(self) -> bytes:
        """Of the program that is running. It is worked out once for each."""
        if self.program not in self._piece_hashes:
            orders = (self.instructions(phase, None, None) for phase in self.program.plan.phases)
            pieces = [[getattr(each, "pieces", None) for each in order] for order in orders]
            found = sha256(repr(pieces).encode()).digest()
            self._piece_hashes[self.program] = found, ValueSeal("remaps' pieces", found)
        found, seal = self._piece_hashes[self.program]
        seal.check()
        return found

    def meet_new_ranks(self) -> None:
        """Compare the pieces again after a pause, in which some ranks may have moved."""
        self._compare_pieces_once.cache_clear()
        self._compare_pieces_once()

    def _compare_pieces(self) -> None:
        """Pieces follow from fitted rates, and a chunk's label does not say which piece it is in.

        All phases are compared at once, before ranks drift apart and would wait for each other.
        """
        if len(set(self.mesh.all_gather(self.hash_of_pieces))) > 1:
            raise InputError("the machines cut remaps differently. Install the same release on all")

    def _overlap(self, overlap: PipelinedRemap, phase: str) -> None:
        middle, finishers, finished = overlap.pieces[len(overlap.pieces) // 2], [], 0
        for event in overlap.events:
            self.mesh.exchanger.monitor.raise_failure()
            match event:
                case ComputeSlice(task, part):
                    self._compute(task.action, phase, part)
                case Piece():
                    with self.stopwatch.timing("exchange"):
                        finishers.append(self._send(overlap.remap, phase, event, event is middle))
                case Wait(pieces):
                    with self.stopwatch.timing("exchange"):
                        for finish in finishers[finished:pieces]:
                            finish()
                    finished = max(finished, pieces)

    def _stream(
        self,
        vectors: Sequence[Floats],
        flip: int,
        tile_bits: int,
        consume: Callable[[int, Sequence[Floats]], None],
    ) -> None:
        """A `Stream` that charges only `consume` to the phase, and the waits to the exchange."""
        consume = self.stopwatch.timing(self.stopwatch.label)(consume)
        with self.stopwatch.timing("exchange"):
            self.mesh.stream(self.ownership, self.team, vectors, flip, tile_bits, consume)

    def _exchange_buffers(
        self,
        sends: Mapping[int, Floats],
        receives: Mapping[int, Floats],
        *,
        in_background: bool = False,
    ) -> Callable[[], None]:
        """A `BufferExchange` that charges its start and its wait to the exchange."""
        fault_context(overlapped=int(in_background))
        timed = self.stopwatch.timing("exchange")
        start = timed(self.mesh.exchange_buffers)
        return timed(start(self.team, sends, receives, in_background=in_background))

    @property
    def _live(self) -> list[Floats]:
        return [self.work.psi] if self.work.lam is None else [self.work.psi, self.work.lam]

    @cached_property
    def _background(self) -> BackgroundPasses:
        return BackgroundPasses(self.mesh, self.team.size)

    def _send(
        self, exchange: Travelling, phase: str, piece: Piece, is_middle: bool
    ) -> Callable[[], None]:
        if isinstance(exchange, Remap):
            return self._start(exchange, phase, piece, is_middle)
        return self._background.start(self._sweeps[phase], self.work, exchange, piece)

    def _start(self, remap: Remap, phase: str, piece: Piece, is_middle: bool) -> Callable[[], None]:
        # Between the passes of a visit, the check for damage counts the sign of a zero too.
        keeps_signs = not self.ownership.sector and self.program.plan.phases[phase].turns_psi
        vectors = self._live[: remap.vectors]
        return self.mesh.start_remap(
            vectors,
            remap.swaps,
            self.ownership,
            self.team,
            piece,
            is_middle=is_middle,
            keeps_signs=keeps_signs,
        )

    def _compute(self, action: Action, phase: str, part: Slice) -> None:
        match action:
            case Remap():
                with self.stopwatch.timing("exchange"):
                    self._start(action, phase, Piece(part.fixed, (part.value,)), part == WHOLE)()
            case Shuffle(vectors=vectors) if self.ownership.sector:
                live, rank = self._live[:vectors], self.mesh.rank
                shuffle_columns(live, action, self.ownership, rank, self.team, part)
            case Shuffle(before, after, vectors, scope="home"):
                bits = self.ownership.of_home_groups.shard_bits
                groups = [vector[: 1 << bits] for vector in self._live[:vectors]]
                shuffle(groups, before, after, bits, self.team, part)
            case Shuffle(before, after, vectors):
                bits = self.ownership.shard_bits
                shuffle(self._live[:vectors], before, after, bits, self.team, part)
            case PassRange(start, stop) if self.program.plan.phases[phase].kind == "density":
                count = len(self.program.plan.phases[phase].passes)
                for first in range(start, stop, length := -(-count // _DENSITY_PARTS)):
                    self._run_passes(phase, first, last := min(first + length, stop), part)
                    self.timeline.mark(last / count)
            case PassRange(start, stop):
                with self.timeline.computing(phase, action, part):
                    self._run_passes(phase, start, stop, part)

    def _run_passes(self, phase: str, start: int, stop: int, part: Slice) -> None:
        sweep = self._sweeps[phase]
        if not self.work.overflow or self.program.placement.phases[phase].excursions:
            sweep.run(self.work, slice(start, stop), part)
            return
        passes = self.program.plan.phases[phase].passes[start:stop]
        for has_partner, group in groupby(each.partner > 0 for each in passes):
            stop = start + len(list(group))
            for work in [self.work] if has_partner else self.work.ranges():
                sweep.run(work, slice(start, stop), part)
            start = stop

    def _note(self, action: Action, phase: str) -> None:
        """The action is done on all slices, and nothing is on the wire."""
        match action:
            case Remap():
                self.layout = action.layout_after(self.layout)
            case Shuffle():
                self.layout = action.after
            case PassRange():
                self.layout = self.program.layouts_after[phase][action.stop - 1]
                with_data = self.program.plan.phases[phase].vectors_before(action.stop)
                for name, vector in zip(("psi", "lam")[:with_data], self._live, strict=False):
                    shards = vector[: len(vector) - self.ownership.format.padded(0)]
                    memory_fault_point("memory.amplitude", shards, vector=name)

    def scan(
        self, kernel: Any, values: Floats, *arguments: Any, threads: int | None = None
    ) -> None:
        """Run a team kernel that makes one plain trip through `values`."""
        useful = -(-len(values) // _DOUBLES_PER_THREAD)
        count = min(useful, threads or useful)
        run = partial(self.team.run, kernel, values, *arguments, threads=count)
        self.replay.change_in_place(run, arguments)

    def moments(self, values: Floats) -> Ints:
        """Two exact sums: of this rank's values, and of their squares."""
        totals = zero_sums(self.team.size, 2)
        self.scan(add_moments, values, totals)
        both: Ints = totals.sum(axis=0)
        return both

    def whole_digest(self, digest: Digest | None = None) -> int:
        """Of psi as it is now, or as it was when all ranks took their `digest`."""
        own = np.array([sum((digest or self.digest()).shards) % (1 << 64)], np.uint64)
        return int(self.mesh.all_reduce(own.view(np.int64)).view(np.uint64)[0])

    def adopt(self) -> Digest:
        """Start the checksum from psi as it was loaded. The caller must check the digest."""
        digest = self.digest()
        if self.mesh.rank == 0:
            self.work.checksum[:] += digest.unexplained
        return digest

    def digest_after_gates(self) -> Digest:
        """Damage that keeps the norm, such as a flipped sign, still breaks the checksum."""
        if (digest := self.digest()).unexplained:
            raise CorruptionError("the state is damaged: it changed between two passes of gates")
        return digest

    def check_copies(self) -> None:
        """When no copy of amplitudes is in use."""
        if self.mesh.all_reduce(self.work.copies)[0]:
            raise CorruptionError("the state is damaged: a copy of it changed while it was used")

    def check_unchanged(self, before: Digest, while_it_was: str) -> None:
        """psi may have moved to another layout since."""
        change = np.array([(sum(self.digest().shards) - sum(before.shards)) % (1 << 64)], np.uint64)
        if self.mesh.all_reduce(change.view(np.int64))[0]:
            raise CorruptionError(
                f"the state is damaged: its digest changed while it was {while_it_was}"
            )

    def digest(self, by_place: bool = True) -> Digest:
        """Unless it is `by_place`, the whole digest is the same for any order of the amplitudes."""
        sums = self.digest_sums(by_place)
        own = sums[:, 1:].sum(axis=0)
        own[-1:] -= self.work.checksum
        coarse, upper, lower, unexplained = self.mesh.all_reduce(own).tolist()
        fine = (coarse << (FINE_BITS - COARSE_BITS)) + (upper << 32) + lower
        shards, norm = sums[:, 0].view(np.uint64).tolist(), fine / (1 << FINE_BITS)
        return self.keep("state's digests and norm", Digest(shards, norm, hex(fine), unexplained))

    def digest_sums(self, by_place: bool = True) -> Ints:
        """Return the sums of `digest_grid` for each of this rank's shards."""
        shards = self.ownership.shards_of(self.mesh.rank)
        sums = np.zeros((len(shards), 5), np.int64)
        sums_of = dict(zip(shards, sums, strict=True))
        for shard, (starts, *keys) in self.digest_keys(self.layout):
            threads = -(-len(keys[0]) * len(keys[1]) // _DOUBLES_PER_THREAD)
            keys = keys if by_place else [np.zeros_like(each) for each in keys]
            self.scan(digest_grid, self.work.psi, starts, *keys, sums_of[shard], threads=threads)
        return sums

    def _make_digest_keys(self, layout: Layout) -> list[tuple[int, Grid]]:
        return [
            (shard, Grid(starts, rows * KEY_MULTIPLIER, (columns + 1) * KEY_MULTIPLIER))
            for shard, grid in self.ownership.grids_of(self.mesh.rank, layout)
            for starts, rows, columns in [grid.relabelled(layout)]
        ]
