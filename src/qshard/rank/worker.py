"""One rank's answer to each request. A training step reads top to bottom in `_step`."""

import dataclasses
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, nullcontext
from functools import partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from qshard import __version__, codec
from qshard.arrays import Floats
from qshard.errors import InputError
from qshard.exchange.mesh import Mesh
from qshard.faults import fault_context
from qshard.kernels.state.sums import clear
from qshard.kernels.team import Team
from qshard.model.starts import mean_over_starts, start_points
from qshard.numerics.checksums import check_used_tables, hash_of
from qshard.numerics.custody import ValueChecksum, hash_of_value, hash_on_arrival
from qshard.optimizers.method import Metric, Move, length_of, weighted_sum
from qshard.optimizers.noise import refined
from qshard.optimizers.self_test import check_optimizer
from qshard.optimizers.settings import OptimizerSettings, needs_gradient
from qshard.optimizers.state import OptimizerState, as_reported, block_of
from qshard.optimizers.update import initial_state, retreated, steepest_for, update
from qshard.rank import evolution, response  # noqa: F401  They must be loaded before ranks fork.
from qshard.rank.algebra.states import restart
from qshard.rank.answers import answer_all
from qshard.rank.averaging import for_each_start, mean_evaluation
from qshard.rank.checkpoint import CarriedOver, RankCheckpoint
from qshard.rank.eigen import search  # noqa: F401  It must be loaded before ranks are forked.
from qshard.rank.eigen.estimates import with_variance
from qshard.rank.evaluation import (
    CheckedEvaluation,
    Relax,
    evaluate_energy,
    evaluate_gradient,
    own_slopes,
    total,
)
from qshard.rank.growing import grow
from qshard.rank.health import confirmed, expect
from qshard.rank.losses import LossKeeper
from qshard.rank.measuring import measuring
from qshard.rank.metric import metric_product
from qshard.rank.norm_watch import NormWatch
from qshard.rank.padding import check_padding
from qshard.rank.pool_model import LARGEST_AMPLITUDES
from qshard.rank.probe import probe
from qshard.rank.program import Program
from qshard.rank.queries import (
    AmplitudeBlock,
    DensityMatrices,
    Expectations,
    Largest,
    States,
    Values,
)
from qshard.rank.rehearsal import rehearse
from qshard.rank.relaxation import OrbitalKeeper, take_orbitals
from qshard.rank.requests import (
    WHOLE,
    Evaluate,
    Grow,
    Operate,
    Outcome,
    Prepare,
    Probe,
    Report,
    Request,
    RequestSeries,
    StateOutline,
    Step,
    loss_of,
    points_of,
)
from qshard.rank.rounding import own_errors
from qshard.rank.saving import AS_ORIGIN, load_state, run_forward_between, shard_records
from qshard.rank.screening import (
    Screened,
    complete_state,
    has_few_amplitudes,
    neglected_share_after,
    screen,
)
from qshard.rank.state import Digest, LocalState
from qshard.rank.transition import answer_between
from qshard.rank.trial_stage import run_trial_stage
from qshard.state.ownership import even_bounds
from qshard.storage.manifest import CIRCUIT_END, PSI
from qshard.storage.places import AnyPlace
from qshard.storage.state import ShardRecord

_LASTING = "parameters, optimizer's moments or stored integrals"


class Worker:
    """Answers the coordinator's requests on one rank, and keeps its block of the optimizer.

    After an error it must not be used again: ranks are replaced, never repaired.
    With `at_pause_point` it records each request, and a successor can go on from such a point.
    """

    def __init__(
        self,
        program: Program,
        mesh: Mesh,
        threads: int | Team,
        shard_folder: AnyPlace,
        before_saving: Callable[[], object] = lambda: None,
        operations: Mapping[str, Callable[[LocalState, bytes], Outcome]] = {},
        at_pause_point: Callable[[], None] | None = None,
        node: str = "",
        folder_of: Callable[[str], AnyPlace] = Path,
        is_watched: bool = False,
    ) -> None:
        mesh.limit_in_flight(program.placement.costs.in_flight_bytes)
        self._state = LocalState(program, mesh, threads)
        self.team, self.timeline = self._state.team, self._state.timeline
        self._state.watch = NormWatch(self._state) if is_watched else None
        self.stopwatch = self._state.stopwatch
        self._replay, self._node = self._state.replay, node
        self._replay.at_pause_point = at_pause_point
        self._plan, self._mesh, self._folder = program.plan, mesh, shard_folder
        self._before_saving, self._operations = before_saving, operations
        self._state.folder_of = folder_of
        bounds = even_bounds(program.plan.parameter_count, mesh.ranks)
        self._first_parameter, self._stop_parameter = bounds[mesh.rank : mesh.rank + 2]
        self._point = np.zeros(0)
        self._optimizer: OptimizerState | None = None
        self._shards: tuple[ShardRecord, ...] = ()
        self._prepared = Digest([], 1.0, "")
        """Of psi, when it was last recorded."""
        self._held: Floats | None = None
        """The parameters of the state in memory, if the last request only read amplitudes."""
        self._operands: list[Digest] = []
        """Of psi and lam, as the last `Operate` left them."""
        self._vectors: dict[str, tuple[ShardRecord, ...]] = {}
        self._writer = ""
        self._check_request: Callable[[Request], None] | None = None
        self._orbitals, self._loss = OrbitalKeeper(self._state), LossKeeper(self._state)

    @property
    def progress(self) -> int:
        return self._state.progress

    def handle(
        self, request: Request, is_recorded: bool = True, checksum: int | None = None
    ) -> Report:
        """Answer a request. The `checksum` is its sender's, if it came from another process."""
        state, self._request = self._state, request
        state.custody.add(ValueChecksum("request's values", request, checksum))
        state.stopwatch.lap()
        self._count_sent_from(0, 0)
        try:
            self._begin_request(request, is_recorded)
            with state.watch.naming() if state.watch else nullcontext():
                return self._report(request, self._answer(request))
        finally:  # Damage can also look like bad input, which would end the run.
            state.program.checksum.check()
            check_used_tables()
            state.custody.pass_on(_LASTING, (self._carried_over(), self._held))

    @property
    def vectors(self) -> list[Floats]:
        return self._state.vectors

    @property
    def arrangement(self) -> str:
        """Hash all that decides which effects a request has, and where its amplitudes lie."""
        state = self._state
        decisive = __version__, state.program.placement, self._mesh.machines, state.hash_of_pieces
        return codec.content_hash(codec.encode(decisive) + b"watched" * bool(state.watch))

    @property
    def written_attempts(self) -> tuple[str, ...]:
        """Name the attempts under which the request has written shard files so far."""
        records = (record for own in (self._shards, *self._vectors.values()) for record in own)
        return tuple(sorted({record.file.partition("/")[0] for record in records if record.file}))

    def note_file_progress(self) -> None:
        self._state.note_file_progress()

    @contextmanager
    def pausing(self) -> Iterator[None]:
        """Enclose a stay at a pause point, which all ranks make at the same one."""
        with self._state.stopwatch.timing("exchange"):
            self._state.executor.settle()
            self._state.work.loans.rounds.clear()  # A successor lacks them, so all lend them again.
            yield
            self._state.meet_new_ranks()

    def checkpoint(self) -> RankCheckpoint:
        """Describe the pause point at which the rank stands, once its sends have arrived."""
        self._state.executor.settle()
        state, now = self._state, self.timeline.now()
        is_early = self._replay.phase == "forward" and not state.has_applied_h
        needs_lam = state.work.lam is not None and not is_early
        needs_lam |= bool(self._plan.loss)
        checkpoint = RankCheckpoint(
            carried=self._carried,
            effects=self._replay.effects,
            sums=state.sums,
            vectors=len(self.vectors) if needs_lam or isinstance(self._request, Operate) else 1,
            choices=self._mesh.exchanger.choices,
            seconds=state.stopwatch.lap_so_far(),
            sent=self._sent,
            phase_ages=[(phase, now.since(began)) for phase, began in self.timeline.entered],
        )
        return replace(checkpoint, checksum=hash_on_arrival(checkpoint))

    def fingerprint(self, vectors: int) -> bytes:
        """Hash what the rank goes on from, and check all that it has computed from so far."""
        state, block = self._state, self._optimizer and hash_on_arrival(self._optimizer)
        held = self.vectors[:vectors], state.sums, block, self._points, state.integrals
        found = codec.encode((hash_of_value(held), self._replay.digest, state.layout, state.phase))
        self._verify_checksums()
        state.verify_checksums()
        check_used_tables()
        return found

    def rehearse(self, params: Floats) -> int:
        return rehearse(self._state, params)

    def stand_by(self) -> None:
        """Get ready to take over. Code that read the vectors during the replay would find NaN."""
        parts = iter([part for own in self.vectors for part in np.array_split(own, self.team.size)])

        def poison(*_: object) -> None:
            for part in parts:
                part.fill(np.nan)

        self.team.run(poison)
        _ = self._state.hash_of_pieces  # It is cached, so that no paused rank waits for it.

    def take_over(
        self,
        checkpoint: RankCheckpoint,
        on_arrival: Callable[[], None],
        check_request: Callable[[Request], None] | None = None,
    ) -> None:
        """Make the next request skip to this checkpoint, where `on_arrival` fills the vectors."""
        state, carried = self._state, checkpoint.carried
        given, self._check_request = replace(checkpoint, checksum=0), check_request
        state.custody.add(ValueChecksum("values that were taken over", given, checkpoint.checksum))
        if carried.optimizer:
            self._keep(carried.optimizer)
            self._keep_point(carried.point)
        self._orbitals.go_on_from(carried.orbitals)
        self._loss.held = carried.targets
        self._prepared, self._operands = carried.prepared, carried.operands
        state.layout, state.point = carried.layout, (carried.angles, carried.phase, carried.has_lam)

        def arrive() -> None:
            for own, given in zip(state.sums, checkpoint.sums, strict=True):
                own[...] = given.reshape(own.shape)
            for vector in self.vectors[checkpoint.vectors :]:
                state.scan(clear, vector)
            self._mesh.exchanger.choices = checkpoint.choices
            state.keeper.lose()
            self._count_sent_from(*checkpoint.sent)
            state.stopwatch.continue_lap(checkpoint.seconds)
            now = self.timeline.now()
            self.timeline.entered = [(name, now.since(age)) for name, age in checkpoint.phase_ages]
            on_arrival()

        self._replay.play(checkpoint.effects, arrive)

    @property
    def _sent(self) -> tuple[int, int]:
        """The request's `bytes_sent` and `wire_bytes`."""
        mesh, (sent, on_the_wire) = self._mesh, self._sent_before
        return mesh.bytes_sent - sent, mesh.wire_bytes - on_the_wire

    def _count_sent_from(self, bytes_sent: int, wire_bytes: int) -> None:
        self._sent_before = self._mesh.bytes_sent - bytes_sent, self._mesh.wire_bytes - wire_bytes

    def _carried_over(self) -> CarriedOver:
        state = self._state
        return CarriedOver(
            self._optimizer,
            self._point,
            self._prepared,
            self._operands,
            state.layout,
            *state.point,
            self._orbitals.start,
            self._loss.held,
        )

    def _begin_request(self, request: Request, is_recorded: bool) -> None:
        check, self._check_request = self._check_request, None
        if check:
            check(request)
        if isinstance(request, Step):
            start = request.start
            if request.initial is not None:
                start = initial_state(request.optimizer, request.initial, request.curvatures)
            if start is not None:
                self._keep(block_of(start, self._first_parameter, self._stop_parameter))
                self._keep_point(start.point)
                self._orbitals.go_on_from(request.orbitals)
        self._state.drop_integrals()
        self._points = [self._point] if isinstance(request, Step) else points_of(request)
        self._replay.end()
        if is_recorded and self._replay.at_pause_point:
            self._carried = self._carried_over()
            self._replay.begin()
        else:
            self._replay.require_nothing_to_play()

    def _report(self, request: Request, outcome: Outcome) -> Report:
        self._replay.require_nothing_to_play()
        own = self._optimizer if isinstance(request, Step) else None
        report = Report(
            rank=self._mesh.rank,
            bytes_sent=self._sent[0],
            wire_bytes=self._sent[1],
            seconds=self._state.stopwatch.lap(),
            shards=() if isinstance(request, RequestSeries) else self._shards,
            optimizer=as_reported(own, self._mesh.rank) if own else None,
            outcome=outcome if self._mesh.rank == 0 else None,
            points=tuple(hash_of([each]) for each in self._points),
            vectors=self._vectors,
            writer=self._writer,
        )
        return report.with_checksum()

    def _answer(self, request: Request) -> Outcome:
        if isinstance(request, RequestSeries):
            return Outcome(parts=tuple(map(self._answer, request.requests)))
        held, operands = self._held, self._operands
        self._held, self._operands, self._shards, self._vectors = None, [], (), {}
        self._loss.terms = loss_of(request)
        match request:
            case Step(save_as=str()) if self._plan.whole:
                point, outcome = self._point, self._step(replace(request, save_as=None))
                point = point if outcome.point is None else outcome.point
                outcome = self._with_whole_state(outcome, Prepare(point, request.save_as))
            case Prepare() if self._plan.whole and (request.save_as or request.queries):
                point = start_points(request.params, self._state.program.starts)[0]
                half = self._forward(point, False) if request.save_as else Outcome()
                outcome = self._with_whole_state(half, request)
            case Step():
                outcome = self._step(request)
            case Evaluate(directions=np.ndarray() as directions):
                outcome = self._products(request.params, directions)
            case Evaluate():
                outcome = self._evaluate(request)
            case Prepare(repeats="stage"):
                self._begin(request.params)
                outcome = self._record(None, run_trial_stage(self._state))
            case Prepare(repeats=str()):
                take_orbitals(self._state, request.orbitals)
                outcome, _ = self._measure(
                    request.params, request.repeats == "gradient", None, may_relax=False
                )
            case Prepare(bra=Prepare() as bra):
                outcome = self._between(bra, request)
            case Prepare():
                outcome = self._prepare(request, held)
            case Grow():
                outcome = self._grow(request)
            case Operate():
                outcome = self._operate(request, operands)
            case Probe():
                self._replay.end()
                angles = np.ones(len(self._plan.angles))  # The circuit's own may not be finite.
                self._state.take_angles(angles, np.zeros(1), self._plan.vectors > 1)
                outcome = Outcome(answers=(Values(probe(self._state, request)),))
        self._state.keep("results", outcome)
        self._state.verify_checksums()
        self._state.check_copies()
        return outcome

    def _keep(self, block: OptimizerState) -> None:
        self._optimizer = self._state.keep("optimizer's moments", block)

    def _keep_point(self, point: Floats) -> None:
        self._point = self._state.keep("parameters", point)

    def _step(self, request: Step) -> Outcome:
        self._mesh.step = request.step
        assert self._optimizer is not None
        settings, summed = request.optimizer, partial(total, self._state)
        check_optimizer(settings, self._mesh.rank)
        block, point = self._within_domain(settings, self._optimizer)
        outcome, found = self._measure(point, needs_gradient(settings), request.save_as)
        outcome = replace(outcome, point=None if point is self._point else point)
        fault_context(phase="update")
        if self._is_too_steep(block, outcome, found) and (
            nearer := retreated(settings, block, summed)
        ):
            move = Move(nearer, accepted=False)
        else:
            gradient, weight = found.gradient, self._loss.weight
            slopes = 1.0 if gradient is None else own_slopes(self._state, point)
            rounded = 0.0 if gradient is None else own_errors(self._state, point, found.steps)
            if gradient is not None and isinstance(request.first_gradient, np.ndarray):
                finer = request.first_gradient[self._first_parameter : self._stop_parameter]
                gradient, slopes = self._state.keep(
                    "derivatives", refined(gradient, finer, weight, slopes, rounded)
                )
            seen = request.step, found.energy, gradient, self._first_parameter
            metric = Metric(partial(self._product, point), partial(self._state.keep, "directions"))
            errors = rounded, found.steps.error
            move = update(settings, block, *seen, summed, weight, slopes, metric, *errors)
        self._keep(move.state)
        self._point = self._gather(move.state.point)
        return replace(outcome.after(move), orbitals=self._orbitals.conclude(move.accepted))

    def _within_domain(
        self, settings: OptimizerSettings, block: OptimizerState
    ) -> tuple[OptimizerState, Floats]:
        """A trial at which an angle or its derivative is not finite gives way to a nearer one."""
        program, point = self._state.program, self._point
        while True:
            try:
                program.tape.values(point)
                program.global_phase.values(point)
                if needs_gradient(settings):
                    program.tape.derivatives(point)
            except InputError:
                self._verify_checksums()  # No rank would follow one whose memory is damaged.
                if not (nearer := retreated(settings, block, partial(total, self._state))):
                    raise
                block = self._state.keep("optimizer's moments", nearer)
                point = self._gather(nearer.point)
            else:
                return block, point

    def _is_too_steep(
        self, block: OptimizerState, outcome: Outcome, found: CheckedEvaluation
    ) -> bool:
        """All ranks agree."""
        steepest = steepest_for(block)
        if found.gradient is None or (outcome.gradient_norm or 0.0) <= steepest:
            return False
        return bool(np.abs(self._gather(found.gradient)).max() > steepest)

    def _verify_checksums(self) -> None:
        self._state.custody.check()
        self._state.program.checksum.check()

    def _evaluate(self, request: Evaluate) -> Outcome:
        outcome, found = self._measure(request.params, request.gradient, None, request.variance)
        if found.gradient is not None:
            outcome = replace(outcome, gradient=self._gather(found.gradient))
        return replace(outcome, variance=found.variance)

    def _products(self, params: Floats, directions: Floats) -> Outcome:
        bounds, is_real = slice(self._first_parameter, self._stop_parameter), self._plan.shape.real
        products = [
            np.zeros(len(params))
            if imaginary and is_real
            else self._gather(self._product(params, direction[bounds], 0.0, imaginary))
            for direction in directions
            for imaginary in (False, True)
        ]
        return Outcome(products=np.reshape(products, (len(directions), 2, len(params))))

    def _product(
        self, params: Floats, block: Floats, error: float, imaginary: bool = False
    ) -> Floats:
        """Multiply the metric, or its mean over the starts, by a direction that lies in blocks."""
        state, direction = self._state, self._gather(block)

        def at(point: Floats, _: bool) -> CheckedEvaluation:
            self._begin(point)
            multiply = partial(metric_product, state, point, direction, error, imaginary)
            return confirmed(multiply, lambda: None)

        product = mean_evaluation(state, for_each_start(state, params, at)).gradient
        assert product is not None
        return product

    def _prepare(self, request: Prepare, held: Floats | None) -> Outcome:
        state = self._state
        is_held = request.reads_on and held is not None and np.array_equal(held, request.params)
        if is_held and request.stored:
            is_held = state.whole_digest(self._prepared) == request.stored.state.digest
        if is_held:
            outcome = self._describe_psi()
        elif (stored := request.stored) and not state.program.plan.origin:
            self._begin(request.params, with_lam=request.applies_h)
            state.point = state.work.angles, np.array([stored.state.phase]), False
            load_state(state, state.folder_of(stored.run), stored.state, CIRCUIT_END)
            outcome = self._record(None)
        else:
            self._begin(start_points(request.params, state.program.starts)[0])
            if request.start is not None:
                load_state(state, self._folder, request.start, request.start_pass)
            elif request.start_pass == 0 and stored:
                load_state(state, state.folder_of(stored.run), stored.state, AS_ORIGIN)
            elif request.start_pass == 0:
                state.reset()
            else:
                state.check_unchanged(self._prepared, "kept between two stages")
            run_forward_between(state, request.start_pass, request.stop_pass)
            outcome = self._record(request.save_as)
        if {*map(type, request.queries)} - {Expectations, DensityMatrices}:
            self._replay.end()  # Amplitudes and samples may be too many to record.
        if {*map(type, request.queries)} == {AmplitudeBlock}:
            self._held = request.params
        if request.applies_h:
            return with_variance(state, outcome, state.whole_digest(self._prepared))
        if not request.queries:
            return outcome
        is_analysed = {*map(type, request.queries)} & {Expectations, DensityMatrices}
        with measuring(state, self._prepared, state.program.plan.analysis if is_analysed else ()):
            return replace(outcome, answers=answer_all(state, outcome.norm, request.queries))

    def _between(self, bra: Prepare, ket: Prepare) -> Outcome:
        def prepare(is_bra: bool) -> Digest:
            self._prepare(replace(bra if is_bra else ket, queries=()), None)
            return self._prepared

        self._replay.end()  # The vectors are mixed outside any recorded effect.
        return Outcome(answers=(answer_between(self._state, prepare, *ket.queries),))

    def _with_whole_state(self, half: Outcome, request: Prepare) -> Outcome:
        """Save or read the whole circuit's state, in the memory that half storage uses."""
        state, half_shards = self._state, self._shards
        assert state.program.whole
        self._replay.end()
        self.timeline.enter("save" if request.save_as else "forward")
        with state.running(state.program.whole):
            whole = self._prepare(request, None)
            outline = StateOutline(state.program.plan.shape, whole.layout, state.ownership)
        if request.save_as:
            self._vectors = {PSI: half_shards, WHOLE: self._shards}
        self._held, self._shards = None, half_shards
        return replace(
            half, phase=whole.phase, norm=whole.norm, answers=whole.answers, whole=outline
        )

    def _grow(self, request: Grow) -> Outcome:
        state = self._state
        take_orbitals(state, request.orbitals)
        parts = for_each_start(state, request.params, lambda at, _: self._screen(request, at))
        measured = [part[1:] for part in parts]
        grown = grow(request, self._plan, measured, state.custody) if self._mesh.rank == 0 else None
        energy = mean_over_starts([screened.energy for screened, _ in measured])
        return replace(parts[0][0], energy=energy, grown=grown)

    def _screen(self, request: Grow, point: Floats) -> tuple[Outcome, Screened, States]:
        state, outcome = self._state, self._forward(point, with_lam=True)
        prepared, queries = complete_state(state, self._prepared), (Largest(LARGEST_AMPLITUDES),)

        def prepare_again() -> None:
            self._run_circuit(point, True)
            complete_state(state, prepared)

        (largest,) = self._replay.result_of(tuple[States], answer_all, state, outcome.norm, queries)
        assert isinstance(largest, States)
        is_sparse = has_few_amplitudes(state, largest)
        share = neglected_share_after(request.last_gain, self._plan, is_sparse)
        screened = confirmed(
            partial(screen, state, prepared, share if request.may_estimate else 0.0), prepare_again
        )
        return outcome, screened, largest

    def _operate(self, request: Operate, operands: list[Digest]) -> Outcome:
        """Load or check the named vectors, run the kind's own code, and digest and save them."""
        state = self._state
        for index, name in enumerate(request.vectors):
            with state.as_psi(index):
                if name in request.start:
                    load_state(state, self._folder, request.start[name], request.start_pass)
                elif index < len(operands):
                    state.check_unchanged(operands[index], "kept between two requests")
        self._replay.pause_point("operation")
        outcome = state.keep("results", self._operations[request.kind](state, request.data))
        for index, name in enumerate(request.vectors):
            with state.as_psi(index):
                self._operands.append(digest := state.digest())
                self._vectors[name] = self._shard_records(digest, request.save_as.get(name))
        return replace(outcome, layout=state.layout, phase=state.phase)

    def _begin(self, params: Floats, with_lam: bool = False, rounds: bool = True) -> None:
        self._state.begin(params, with_lam, rounds)
        if (drift := self._state.program.drift) and not drift.holds_at([params]):
            raise InputError(
                "the angles have grown so large or steep that the rounding errors which were "
                "taken out would show. Go on with qshard resume --replan, which leaves them in"
            )

    def _run_circuit(self, params: Floats, with_lam: bool, rounds: bool = True) -> None:
        self._begin(params, with_lam, rounds)
        restart(self._state)
        self._state.run("forward")

    def _forward(self, params: Floats, with_lam: bool, save_as: str | None = None) -> Outcome:
        self._run_circuit(params, with_lam)
        return self._record(save_as)

    def _measure(
        self,
        params: Floats,
        gradient: bool,
        save_as: str | None,
        variance: bool = False,
        may_relax: bool = True,
    ) -> tuple[Outcome, CheckedEvaluation]:
        self._loss.hold_targets()
        relaxes = may_relax and self._plan.relaxation
        relax = self._orbitals.relax_to_psi if relaxes and not self._plan.starts else None

        def measure_start(point: Floats, is_first: bool) -> tuple[Outcome, CheckedEvaluation]:
            attempt = save_as if is_first else None
            return self._measure_start(point, gradient, attempt, variance, relax)

        by_densities, checks = None, self._state.program.checks
        if relaxes and self._plan.starts:
            by_densities = self._orbitals.relax_to_mean(
                params, lambda point: self._forward(point, False).norm
            )
        outcomes, parts = zip(*for_each_start(self._state, params, measure_start), strict=True)
        found, summed = mean_evaluation(self._state, parts), partial(total, self._state)
        if by_densities is not None:
            checks.densities(by_densities, found.energy, 1.0)
        outcome = replace(outcomes[0], energy=found.energy, rounding_bound=found.steps.bound)
        if found.gradient is not None:
            length = self._state.keep("results", length_of(found.gradient, summed))
            weighted = weighted_sum(found.gradient, length, self._first_parameter, summed)
            outcome = replace(outcome, gradient_norm=length, gradient_sum=weighted)
        return self._state.keep("results", outcome), found

    def _measure_start(
        self,
        params: Floats,
        gradient: bool,
        save_as: str | None,
        variance: bool,
        relax: Relax | None,
    ) -> tuple[Outcome, CheckedEvaluation]:
        prepare = partial(self._run_circuit, params, gradient or variance, rounds=not variance)
        prepare()
        state, outcome = self._state, self._record(save_as)
        if self._plan.loss:
            measure = partial(self._loss.evaluate, self._prepared, params if gradient else None)
            found = confirmed(measure, partial(self._run_circuit, params, True))
        elif gradient or variance:
            found = confirmed(
                partial(
                    evaluate_gradient,
                    state,
                    self._prepared,
                    params if gradient else None,
                    variance,
                    relax,
                ),
                prepare,
            )
        else:
            found = evaluate_energy(state, self._prepared, relax)
        if variance and (self._plan.doubles_own_terms or self._plan.grid):  # A step's bits differ.
            outcome, usual = self._measure_start(params, gradient, None, False, relax)
            found = state.keep("results", dataclasses.replace(usual, variance=found.variance))
        return outcome, found

    def _record(self, save_as: str | None, norm: float = 1.0) -> Outcome:
        """Digest the state as it is now, and save it if asked."""
        check_padding(self._state)
        self._prepared = digest = self._state.digest_after_gates()
        expect(self._plan, "its norm", digest.norm, norm)
        self._shards = self._shard_records(digest, save_as)
        return self._describe_psi()

    def _describe_psi(self) -> Outcome:
        state = self._state
        return state.keep("results", Outcome(state.layout, state.phase, norm=self._prepared.norm))

    def _shard_records(self, digest: Digest, save_as: str | None) -> tuple[ShardRecord, ...]:
        if save_as:
            self._before_saving()
            self._writer = self._replay.result_of(str, str, self._node)
        records = shard_records(self._state, digest.shards, self._folder, save_as)
        self._state.keep("shards' records", records)
        if save_as:
            self._state.check_unchanged(digest, "saved")
        return records

    def _gather(self, block: Floats) -> Floats:
        whole = np.frombuffer(b"".join(self._mesh.all_gather(block.tobytes()))).copy()
        return self._state.keep("parameters or derivatives", whole)
