"""A rank's part of the state, and the phases that move it forward."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext
from functools import cache, partial
from hashlib import sha256
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from qshard import codec
from qshard.arithmetic.grid_steps import NO_GRID
from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arrays import Floats, Ints
from qshard.errors import CorruptionError, InputError
from qshard.exchange.buffers import exchange_rectangles
from qshard.exchange.mesh import Mesh
from qshard.exchange.replay import Replay
from qshard.faults import INJECTED_DAMAGE, fault_context, fault_point
from qshard.kernels.state import lookup  # noqa: F401  It must be loaded before ranks are forked.
from qshard.kernels.state.digest import (
    COARSE_BITS,
    FINE_BITS,
    KEY_MULTIPLIER,
    checksum_of,
    digest_grid,
)
from qshard.kernels.state.projection import PROJECTION_UNIT
from qshard.kernels.state.sums import add_moments, clear
from qshard.kernels.team import Team
from qshard.numerics.bit_tables import extract_bits
from qshard.numerics.checksums import Checksum, arrays_in, checked_cache
from qshard.numerics.custody import Custody, ValueChecksum
from qshard.numerics.exact import zero_sums
from qshard.placement.costs import MOST_CORE_SHARE
from qshard.placement.moves import Action, PassRange
from qshard.placement.schedule.phases import PhaseScheduler, one_by_one
from qshard.placement.schedule.tasks import WorkSchedule
from qshard.rank.executor import Executor
from qshard.rank.keeping import Keeper
from qshard.rank.lone_work import lone_work
from qshard.rank.norm_watch import NormWatch
from qshard.rank.orbital_rotation import SinglesRotation, turned
from qshard.rank.program import Program
from qshard.rank.progress import Timeline
from qshard.rank.refilling import Refill
from qshard.rank.rounding import first_steps
from qshard.rank.stopwatch import Stopwatch
from qshard.rank.tour_densities import TourTables
from qshard.state.layout import Layout, bits_of
from qshard.state.shard_format import Grid
from qshard.storage.places import AnyPlace
from qshard.sweeps.workspace import Loans, Sweep, Workspace

MOST_TURNING_ERROR = 1e-11
"""Of a projection. Turning psi and turning it back moves it by about 1e-15."""
_DOUBLES_PER_THREAD = 1 << 17
"""A plain trip through fewer than this is over before another thread could start."""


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
        self.folder_of: Callable[[str], AnyPlace] = Path
        """Gives the shard folder of another run."""
        self.custody = Custody()
        self.keep = self.custody.keep
        self._phase = np.zeros(1)
        self._checksums: list[Checksum] = []
        self._refill: Refill | None = None
        self.sweeps = program.sweeps
        self._piece_hashes: dict[Program, tuple[bytes, ValueChecksum]] = {}
        self.file_progress = 0
        self.stopwatch = Stopwatch()
        self.timeline = Timeline(
            mesh.rank, lambda: (self.stopwatch.total("exchange"), mesh.bytes_sent, mesh.saved_bytes)
        )
        self.team = threads if isinstance(threads, Team) else Team(threads)
        self.replay = mesh.replay = Replay(lambda: self.team.progress)
        self.executor = Executor(self)
        self.watch: NormWatch | None = None
        self.has_applied_h = False
        """Whether the forward sweep that is under way runs beside a finished lam."""
        self._set_up(program)

    def _set_up(self, program: Program) -> None:
        mesh, plan, self.program = self.mesh, program.plan, program
        self.ownership = program.placement.ownership
        self.layout = program.placement.start_layout
        self.drop_integrals()
        self._lasting: tuple[int, Refill | None, dict[str, Sweep]] | None = None
        self.team.scratch(program.scratch_doubles)
        self.keeper = Keeper(self)
        self.scheduler = PhaseScheduler(
            program.plan, self.ownership, mesh.machines, program.placement.costs
        )
        self.schedules: dict[tuple[str, int | None, int | None, bool], WorkSchedule[Action]] = {}
        self._compare_pieces_once = cache(self._compare_pieces)
        self._offsets = checked_cache()(self._find_offsets)
        self.digest_keys = checked_cache(2)(self._make_digest_keys)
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
            density_sums=zero_sums(TourTables.of(plan).sum_count if plan.shape.is_even else 0),
            loans=Loans(self._vectors[-1]),
            stream=self._stream,
            exchange_buffers=self._exchange_buffers,
            exchange_rectangles=self._exchange_rectangles,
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
        program.checksum.check()
        self._change_to(own)
        self.timeline = timeline

    def _change_to(self, program: Program) -> None:
        self.verify_checksums()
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
        """The bit of the imaginary part, as a mask of the physical index.

        It is 0 for a real state.
        """
        return bits_of(self.program.plan.shape.imaginary_mask, self.layout)

    @property
    def vectors(self) -> list[Floats]:
        return self._vectors

    @property
    def integrals(self) -> SpinIntegrals | None:
        """The Hamiltonian's at this point, if they depend on it."""
        return self._refill.integrals if self._refill else None

    @property
    def checksums(self) -> list[Checksum]:
        return [*self._checksums, *(self._refill.checksums if self._refill else ())]

    @property
    def sums(self) -> list[Any]:
        """List every array of the workspace but the vectors, in a fixed order."""
        fields = vars(self.work).items()
        return arrays_in(
            *(value for name, value in fields if name not in ("team", "psi", "lam", "loans"))
        )

    @property
    def point(self) -> tuple[Floats, Floats, bool]:
        """Return all angles, the global phase, and whether lam is in use."""
        return self.work.angles, self._phase, self.work.lam is not None

    @point.setter
    def point(self, point: tuple[Floats, Floats, bool]) -> None:
        for checksum in self._checksums:
            checksum.check()
        self.work.angles, self._phase, with_lam = point
        self._checksums = [Checksum("angles", (self.work.angles, self._phase))]
        self.work.lam = self._vectors[1] if with_lam else None

    def begin(self, params: Floats, with_lam: bool = False, rounds: bool = True) -> None:
        """Take a new point. The amplitudes stay as they are. A grid is used if it `rounds`."""
        angles, phase = self.program.tape.values(params), self.program.global_phase.values(params)
        if fault_point("defect.angle"):
            angles += INJECTED_DAMAGE
        self.take_angles(angles, phase, with_lam)
        self.work.steps = (
            first_steps(self, params) if rounds and self.program.plan.grid else NO_GRID
        )
        if last := self.program.plan.last_singles:
            self.take_integrals(
                lambda: turned(last.integrals, SinglesRotation(last, self.work.angles).matrices)
            )

    def take_integrals(self, compute: Callable[[], SpinIntegrals]) -> None:
        """Refill the Hamiltonian's tables, which then stay until they are dropped."""
        assert not self.program.plan.has_late_terms
        self.verify_checksums()
        self.drop_integrals()  # Free the last tables first.
        self._refill = Refill(self.program, compute, self.mesh.rank, self.mesh.ranks)

    def take_lasting_integrals(self, key: int, compute: Callable[[], SpinIntegrals]) -> None:
        """Refill the tables, or take those that an earlier request made for this `key`.

        Ranks that have taken over lack those, so each rank makes its own without the others.
        """
        if not (self._lasting and self._lasting[0] == key):
            self.verify_checksums()
            self.drop_integrals()
            self._lasting = None  # Free the last tables first.
            with lone_work():
                self._refill = Refill(self.program, compute, 0, 1)
                self.finish_tables(lambda own: [own])
            self._lasting = key, self._refill, self.sweeps
        _, self._refill, self.sweeps = self._lasting

    def finish_tables(self, all_gather: Callable[[bytes], list[bytes]]) -> None:
        """Complete the tables for the integrals that were taken, before their first use."""
        if self._refill and self.sweeps is self.program.sweeps:
            self.sweeps = self.sweeps | {"hamiltonian": self._refill.sweep(all_gather)}

    def drop_integrals(self) -> None:
        """Go back to the plan's own tables."""
        self.sweeps, self._refill = self.program.sweeps, None

    def verify_checksums(self) -> None:
        """Check the point's angles and integrals, after their last use."""
        for checksum in self.checksums:
            checksum.check()

    def take_angles(self, angles: Floats, phase: Floats, with_lam: bool) -> None:
        """Take these angles, which need not be those of any point, and clear the sums."""
        self.point = self.program.combinations.after(angles), phase, with_lam
        work = self.work
        squares = work.dropped_squares, work.late_square, work.rounded_squares, work.restored
        for sums in work.angle_sums, work.energy_sum, work.lam_sum, work.density_sums, *squares:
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

    def reset(self, phase: str = "forward") -> None:
        """Make psi the state at which the circuit starts, or that of a target's phase."""
        placement = self.program.placement
        self.layout = placement.start_layout if phase == "forward" else placement.resting_layout
        self.scan(clear, self.work.psi)
        if product := self.program.products.get(phase):
            with self.stopwatch.timing("forward"):
                self.replay.result_of(None, product.write, self.work, self.layout)
            return
        offsets, values = self.start_of(phase)
        self.work.psi[offsets], self.work.checksum[0] = values, checksum_of(values)

    def start_of(self, phase: str) -> tuple[Ints, Floats]:
        """Find this rank's offsets and values of the state where a sweep starts, or is undone."""
        return self._offsets(phase, self.layout)

    def _find_offsets(self, phase: str, layout: Layout) -> tuple[Ints, Floats]:
        plan = self.program.plan
        axes, values = np.array([plan.phases[phase].basis_state]), np.ones(1)
        if start := plan.start_of(phase):
            axes, values = start.states, start.amplitudes.real
        if start and not plan.shape.real:
            axes = np.append(axes, axes | plan.shape.imaginary_mask)
            values = np.append(values, start.amplitudes.imag)
        offsets = self.ownership.offsets_in(self.mesh.rank, extract_bits(axes, layout), layout)
        return offsets[offsets >= 0], values[offsets >= 0]

    def run(
        self,
        phase: str,
        label: str | None = None,
        part: slice = slice(None),
        known: Digest | None = None,
    ) -> None:
        """Run a phase, or `part` of its actions, and charge the time to `label`.

        What is lent must have the digest that psi has now. If that is `known`, it saves a trip.
        """
        fault_context(phase=label or phase)
        self.timeline.enter(phase)
        if phase == "hamiltonian":
            self.finish_tables(self.mesh.all_gather)
        in_pieces = True
        if self.mesh.exchanger.tcp:
            self.replay.result_of(None, self._compare_pieces_once)
            in_pieces = not self.replay.result_of(bool, self._is_busy) and not self.watch
        if self.program.plan.phases[phase].lent_stops:
            shards = known.shards if known else self.digest_sums()[:, 0].tolist()
            self.work.loans.digest = sum(shards) % (1 << 64)
        self.keeper.begin(phase, is_whole=part == slice(None))
        with (
            self.stopwatch.timing(label or phase),
            self.custody.resting(),
            self.watch.watching(phase) if self.watch else nullcontext(),
        ):
            self.executor.run(self.schedule(phase, part, in_pieces), phase)
        self.work.loans.digest = None
        self.keeper.end(phase)
        if self.work.lam is not None and self.program.placement.phases[phase].displaces_psi:
            self._compute_psi_again(phase)

    def _compute_psi_again(self, phase: str) -> None:
        """Make psi what it was before the pass that displaced it. Its checksum must be the same."""
        self.reset()
        self.has_applied_h = True
        self.run("forward", phase)
        self.has_applied_h = False
        self.run("basis", phase)
        self.skip(phase)
        self.replay.result_of(None, self.work.note_copy, self.work.psi, -1)

    def skip(self, phase: str) -> None:
        """Make only the moves of a phase that just measures, if the plan has it."""
        self.execute(self.moves_of(phase), phase)

    def moves_of(self, phase: str) -> list[Action]:
        placed = self.program.placement.phases.get(phase)
        actions = placed.actions if placed else ()
        return [action for action in actions if not isinstance(action, PassRange)]

    def execute(self, actions: Iterable[Action], phase: str = "forward") -> None:
        """Do the actions one after another."""
        self.executor.run(one_by_one(actions), phase)

    def schedule(
        self, phase: str, part: slice = slice(None), in_pieces: bool = True
    ) -> WorkSchedule[Action]:
        """Return the schedule of a phase, or of `part` of its actions. It is made once."""
        if (key := (phase, part.start, part.stop, in_pieces)) not in self.schedules:
            placed, may_pause = self.program.placement.phases[phase], self.replay.at_pause_point
            self.schedules[key] = self.scheduler.schedule(
                phase, placed, part, in_pieces=in_pieces, may_pause=bool(may_pause)
            )
        return self.schedules[key]

    def _is_busy(self) -> bool:
        """Tell whether sending keeps the cores so busy that exchanges had better go whole."""
        return self.mesh.exchanger.core_share > MOST_CORE_SHARE

    @property
    def hash_of_pieces(self) -> bytes:
        """Hash the remaps' pieces of the program that is running.

        It is worked out once for each.
        """
        if self.program not in self._piece_hashes:
            schedules = map(self.schedule, self.program.plan.phases)
            found = sha256(
                codec.encode([(own.actions, own.stretches) for own in schedules])
            ).digest()
            self.program.checksum.check()  # Or damage would pass for another release.
            self._piece_hashes[self.program] = found, ValueChecksum("remaps' pieces", found)
        found, checksum = self._piece_hashes[self.program]
        checksum.check()
        return found

    def meet_new_ranks(self) -> None:
        """Compare the pieces again after a pause, in which some ranks may have moved."""
        self._compare_pieces_once.cache_clear()
        self._compare_pieces_once()
        self.keeper.agree()

    def _compare_pieces(self) -> None:
        """Pieces follow from fitted rates, and a chunk's label does not say which piece it is in.

        All phases are compared at once, before ranks drift apart and would wait for each other.
        """
        if len(set(self.mesh.all_gather(self.hash_of_pieces))) > 1:
            raise InputError("the machines cut remaps differently. Install the same release on all")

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

    def _exchange_rectangles(self, sent: Ints, received: Ints, volume: int) -> Callable[[], None]:
        """A `RectangleExchange` that charges its start and its wait to the exchange."""
        timed = self.stopwatch.timing("exchange")
        start = timed(exchange_rectangles)
        return timed(start(self.mesh.exchanger, self.team, sent, received, volume, True))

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
        """Sum the digest of psi as it is now, or as it was when all ranks took their `digest`."""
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
        """Raise if a copy of amplitudes has changed. All ranks must call it, with none in use."""
        work = self.work
        totals = self.mesh.all_reduce(np.append(work.copies, work.projections))
        if totals[0] or np.abs(totals[1:] * PROJECTION_UNIT).max() > MOST_TURNING_ERROR:
            raise CorruptionError("the state is damaged: a copy of it changed while it was used")
        work.projections[:] = 0

    def forget_copies(self) -> None:
        """Start the check of copies anew, after passes on made-up amplitudes."""
        self.work.copies[:] = self.work.projections[:] = 0

    def check_unchanged(self, before: Digest, while_it_was: str) -> None:
        """psi may have moved to another layout since."""
        change = np.array([(sum(self.digest().shards) - sum(before.shards)) % (1 << 64)], np.uint64)
        if self.mesh.all_reduce(change.view(np.int64))[0]:
            raise CorruptionError(
                f"the state is damaged: its digest changed while it was {while_it_was}"
            )

    def digest(self, by_place: bool = True) -> Digest:
        """Take psi's digests and norm.

        Unless it is `by_place`, the whole digest is the same for any order of the amplitudes.
        """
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
