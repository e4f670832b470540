"""Spectra by Lanczos's method. Each step commits some more coefficients of one recurrence."""

from collections.abc import Generator, Sequence
from functools import partial
from typing import TYPE_CHECKING, Any

from msgspec import Struct
from msgspec.structs import replace

from qshard import codec
from qshard.errors import InputError
from qshard.procedures.procedure import (
    Actions,
    Ask,
    Commit,
    Doubt,
    JointAnswer,
    Overrule,
    Procedure,
    ProcedureAction,
    Read,
    repair_events,
    saved_vector,
)
from qshard.procedures.repetition import UNSAVED_S, repeated
from qshard.procedures.response_records import ResponseRecord, ResponseSettings, end_name
from qshard.rank.loss_terms import TargetState
from qshard.rank.requests import Operate, Outcome
from qshard.rank.response_legs import (
    FIRST_HELD,
    ChainLink,
    Extend,
    Extension,
    HoldImage,
    Image,
    MakeImage,
    Prove,
)
from qshard.storage.advance import Advance
from qshard.storage.history import StoredAnswer
from qshard.storage.ledger import DamagedError
from qshard.storage.manifest import CIRCUIT_END, PSI, SavedState
from qshard.storage.state import StoredState
from qshard.storage.view import RunView

if TYPE_CHECKING:
    from qshard.rank.state import LocalState

KIND = "spectrum"
MOST_APPLICATIONS = 5000
"""Of one recurrence. Its matrix is diagonalised whole."""
_LAM = "lam"
_ACCURACY = 1e-10


class _Others(Struct):
    others: tuple[bytes, ...]


class _RootPlan(Struct):
    """All that the leader needs of the first part's plan."""

    response: _Others


class Response(Procedure):
    """The job of `spectrum` and `greens_function`. It takes its recurrences in turn.

    Each needs the plan of its storage. An image that is made in another passes through files.
    """

    command = "spectrum"
    other_settings = (
        "another state, Hamiltonian or operators. Give the same to go on with it, or choose "
        "another --run"
    )
    loads_vectors = rehearses_hamiltonian = may_end_early = keeps_intact_vectors = True

    @classmethod
    def targets_in(cls, settings: bytes) -> tuple[TargetState, ...]:
        return (codec.decode(settings, ResponseSettings).state,)

    @classmethod
    def question_in(cls, settings: bytes) -> object:
        given = codec.decode(settings, ResponseSettings)
        return given.state.ray, given.question

    @classmethod
    def total_steps(cls, settings: bytes, given: int) -> int:
        if given > MOST_APPLICATIONS:
            raise InputError(f"a recurrence has at most {MOST_APPLICATIONS:,} steps, not {given:,}")
        return codec.decode(settings, ResponseSettings).total_steps(given)

    @staticmethod
    def operate(state: "LocalState", data: bytes) -> Outcome:
        from qshard.rank.response import respond

        return respond(state, data) if data else Outcome()

    def __post_init__(self) -> None:
        super().__post_init__()
        self._settings = codec.decode(self.entry.spec.settings, ResponseSettings)

    @property
    def energy(self) -> float | None:
        return self._settings.energy

    @property
    def is_complete(self) -> bool:
        return self._next is None

    @property
    def needs_ranks(self) -> bool:
        return self.has_steps_left or bool(self._damaged)

    @property
    def proof_plan(self) -> str:
        record = self._record
        known = (
            plan for part, (plan, _) in record.proofs.items() if record.part not in record.proofs
        )
        return next(known, record.plan)

    def proof(self, plan: bytes) -> Ask | None:
        digest = dict(self._record.proofs.values()).get(codec.content_hash(plan))
        return None if digest is None else self._ask_proof(digest)

    def further_proofs(self, plan: bytes) -> list[Ask]:
        record, starts = self._record, self._settings.starts
        own = [number for number in record.made if starts[number].source == record.part]
        return [
            self._ask_image(number)._replace(digests={PSI: record.images[number].digest})
            for number in (own if codec.content_hash(plan) == record.plan else ())
        ]

    def next_ask(self) -> Ask | None:
        number, record = self._next, self._record
        if self.repair_only or number is None or number not in record.latest:
            return None
        if self._settings.starts[number].part != record.part:
            return None
        return self._ask_extension(number, record.latest[number], self.step + 1)

    def actions(self, stops: Sequence[int]) -> Actions:
        has_images, is_repair = False, bool(self._damaged)
        while (number := self._due) is not None:
            start = self._settings.starts[number]
            lacking = [] if self.is_inside_next_ask else self._lacking_files(number)
            if (part := start.source if lacking else start.part) != self._record.part:
                return (yield from self._change_plan(part))
            if part not in self._record.proofs:
                digest = (yield self._ask_proof(None)).vectors[_LAM].digest
                yield self._commit(proofs=self._record.proofs | {part: (self._record.plan, digest)})
            if lacking:
                for each in lacking:
                    yield from self._make_image(each, saves=True)
                continue
            if not (has_images or self.is_inside_next_ask):
                yield from self._hold_images(number)
            has_images = True
            yield from self._extend(number) if self.has_steps_left else self._restore(number)
        if is_repair and (kept := self._kept).keys() != self.entry.vectors.keys():
            message = "damaged vectors were given up, and are computed again if they are needed"
            yield self._commit(kept, message if self._damaged else "")

    @property
    def _damaged(self) -> set[str]:
        """Name the saved vectors that cannot be loaded. They stay until they are replaced."""
        vectors = self.entry.vectors.items()
        return {name for name, each in vectors if each.state.attempt in self.damaged_attempts}

    @property
    def _kept(self) -> dict[str, SavedState]:
        """The needed vectors that are of use. One of a recurrence's two is not."""
        useless = self._damaged.union(*map(_ends_of, self._broken))
        return {name: each for name, each in self._needed.items() if name not in useless}

    @property
    def _broken(self) -> list[int]:
        """List the recurrences that have saved a vector which is now damaged."""
        damaged = self._damaged
        return [k for k in self._settings.recurrences if damaged and damaged & {*_ends_of(k)}]

    @property
    def _due(self) -> int | None:
        """The recurrence to take further, or else the first whose save can be made again."""
        if self.has_steps_left:
            return self._next
        if self.save_state == "never" and not self.repair_only:
            return None
        latest = self._record.latest if (broken := self._broken) else {}
        return next((k for k in broken if k in latest and not latest[k].is_last), None)

    @property
    def _record(self) -> ResponseRecord:
        record, broken = ResponseRecord.of(self.entry), self._broken
        return replace(record, saved={k: own for k, own in record.saved.items() if k not in broken})

    @property
    def _applications(self) -> int:
        """The goal of each recurrence."""
        return self._settings.stride * -(-self.steps // len(self._settings.recurrences))

    @property
    def _next(self) -> int | None:
        """The first recurrence that is short of the goal."""
        record, goal = self._record, self._applications
        return next(
            (k for k in self._settings.recurrences if not record.has_reached(k, goal)), None
        )

    def _lacking_files(self, number: int) -> list[int]:
        """List the images that another plan must save before this recurrence's part can go on."""
        settings, record, goal = self._settings, self._record, self._applications
        if (start := settings.starts[number]).source == start.part:
            return []
        needed = settings.held_for(number) or [
            each
            for each in settings.recurrences
            if settings.starts[each].part == start.part
            and settings.starts[each].source == start.source
            if each not in record.saved and (each == number or not record.has_reached(each, goal))
        ]
        intact = self.entry.vectors.keys() - self._damaged
        return [k for k in needed if not (record.is_zero(k) or _image(k) in intact)]

    def _change_plan(self, part: int) -> Actions:
        def read(run: RunView, root: str = self._record.root) -> bytes:
            try:
                first = run.blob(root)
            except DamagedError as error:
                raise DamagedError(f"{error}. qshard resume --replan makes new plans") from error
            return codec.decode(first, _RootPlan).response.others[part - 1] if part else first

        plan: bytes = yield Read(read)
        commit = self._commit(self._needed, plan=codec.content_hash(plan), part=part)
        needed = self._record.root, *(own for own, _ in self._record.proofs.values())
        yield Commit(replace(commit.advance, plan=plan, other_plans=needed), follows_an_audit=True)

    @property
    def _needed(self) -> dict[str, SavedState]:
        """The saved vectors, but for the images of parts that have nothing left to do."""
        starts = self._settings.starts
        parts = [starts[k].part for k in (self._next, self._due) if k is not None]
        done = {_image(k) for k, own in enumerate(starts) if all(own.part < part for part in parts)}
        return {name: each for name, each in self.entry.vectors.items() if name not in done}

    def _make_image(self, number: int, saves: bool = False) -> Actions:
        answer: JointAnswer = yield self._ask_image(number)._replace(saves=(PSI,) * saves)
        image, vectors = codec.decode(answer.outcome.data, Image), None
        earlier, made = self._record.images.get(number), self._record.made
        if earlier and number in made and image.digest != earlier.digest:
            yield Overrule(f"{image.digest:016x}")
            if abs(image.norm - earlier.norm) > _ACCURACY:
                yield Doubt(f"image {number} has the length {image.norm!r}, not {earlier.norm!r}")
        if earlier:  # Another plan may round it otherwise.
            image = replace(image, norm=earlier.norm)
        if saves and image.norm:
            vectors = self.entry.vectors | {
                _image(number): saved_vector(self.step, answer.vectors[PSI])
            }
        if vectors or image != earlier or number not in made:
            images = self._record.images | {number: image}
            commit = self._commit(vectors, images=images, made=(*sorted({*made, number}),))
            yield commit._replace(is_work=True)

    def _fetch_image(self, number: int) -> Actions:
        """Make psi an image, unless that is known to be zero."""
        start, record = self._settings.starts[number], self._record
        if record.is_zero(number):
            return
        if start.source == start.part:
            yield from self._make_image(number)
        else:
            files = {PSI: self.entry.vectors[_image(number)].state}
            yield self._ask_about(record.images[number].link, files)

    def _hold_images(self, number: int) -> Actions:
        for slot, each in enumerate(self._settings.held_for(number), FIRST_HELD):
            yield from self._fetch_image(each)
            if (image := self._record.images[each]).norm:
                yield self._interlude(HoldImage(image.digest, slot))

    def _extend(self, number: int) -> Actions:
        """Take one recurrence to the goal, unless its last steps must first be given up."""
        link = self._record.latest.get(number)
        if not self.is_inside_next_ask:
            link = yield from self._catch_up(number)
        self.restored_ask = None
        while link and self._next == number:
            answer: JointAnswer = yield self._ask_extension(number, link, self.step + 1)
            found = codec.decode(answer.outcome.data, Extension)
            row, link = self._settings.row(number, link, found.rows), found.reached
            is_last = link.is_last or link.length >= self._applications
            is_due = self._is_save_due(number, link, UNSAVED_S)
            is_due |= isinstance(self.save_state, int) and (self.step + 1) % self.save_state == 0
            is_due = not link.is_last and self.save_state != "never" and (is_due or is_last)
            following = [self._ask_extension(number, link, self.step + 2)] * (
                not (is_due or is_last)
            )
            advance = self._commit(latest=self._record.latest | {number: link}).advance
            kept = StoredAnswer("", self._settings.energy, row)
            yield Commit(replace(advance, answer=kept), True, following)
            if is_due:
                yield from self._save(number, link)

    def _restore(self, number: int) -> Actions:
        """Repeat a recurrence whose saved vectors are damaged, and save them again."""
        if (link := (yield from self._catch_up(number))) and number in self._broken:
            yield from self._save(number, link)

    def _catch_up(self, number: int) -> Generator[ProcedureAction, Any, ChainLink | None]:
        """Give the ranks the vectors of a recurrence's last commit, and return that, if any."""
        latest, proof = self._record.latest.get(number), self._record.proofs[self._record.part][1]
        repeat = partial(self._repeat, number, latest.length if latest else 0)
        if number in self._record.outdated:
            others = {each: own for each, own in self._record.latest.items() if each != number}
            rest = tuple(each for each in self._record.outdated if each != number)
            yield self._commit(latest=others, outdated=rest)  # The new plan begins it again.
            return None
        link, is_trusted = yield from repeated(repeat, latest, self._ask_proof(proof))
        if latest and link != latest:
            if not is_trusted:
                yield self._ask_about(latest)
            # Coefficients of two repetitions must not mix, since the recurrence magnifies changes.
            record = self._record
            others = {each: own for each, own in record.latest.items() if each != number}
            back = {number: record.saved[number]} if number in record.saved else {}
            message = (
                f"the steps up to {self.step} came out otherwise when tested machines repeated "
                "them, twice alike. Those since the last save are computed again"
            )
            yield self._commit(None, message, latest=others | back)
            return None
        if self.save_state != "never" and self._is_save_due(number, link, UNSAVED_S / 2):
            yield from self._save(number, link)
        return link

    def _repeat(self, number: int, length: int) -> Generator[ProcedureAction, Any, ChainLink]:
        if link := self._record.saved.get(number):
            files = {name: self.entry.vectors[end_name(number, name)].state for name in (PSI, _LAM)}
            yield self._ask_about(link, files)
        else:
            yield from self._fetch_image(number)
            link = self._record.images[number].link
        while link.length < length and not link.is_last:
            ask = self._ask_extension(number, link, self.step)._replace(is_interlude=True)
            link = codec.decode((yield ask).outcome.data, Extension).reached
        return link

    def _is_save_due(self, number: int, link: ChainLink, seconds: float) -> bool:
        saved, recent = self._record.saved.get(number), self.entry.steps.recent
        steps = (link.length - (saved.length if saved else 0)) / self._settings.stride
        step_s = sum(recent[-1].phase_seconds.values()) if recent else 0.0
        return self.can_afford_a_save and steps * step_s > seconds

    def _save(self, number: int, link: ChainLink) -> Actions:
        answer: JointAnswer = yield self._ask_about(link)._replace(saves=(PSI, _LAM))
        ends = {
            end_name(number, name): saved_vector(self.step, each)
            for name, each in answer.vectors.items()
        }
        message = f"the vectors of recurrence {number} were computed and saved again"
        repair = message if number in self._broken else ""
        yield self._commit(self._needed | ends, repair, saved=self._record.saved | {number: link})

    def _commit(
        self, vectors: dict[str, SavedState] | None = None, repair: str = "", **changes: Any
    ) -> Commit:
        events = repair_events(repair)
        data = codec.encode(replace(self._record, **changes))
        return Commit(Advance(data=data, vectors=vectors, events=events))

    def _ask_proof(self, digest: int | None) -> Ask:
        request = Operate(KIND, self.step, codec.encode(Prove()), (PSI, _LAM))
        digests = {} if digest is None else {_LAM: digest}
        return Ask(
            request, (), digests, "the image of the spectrum's test vector", is_interlude=True
        )

    def _ask_image(self, number: int) -> Ask:
        making = MakeImage(self.targets[0], self._settings.starts[number].operators)
        return self._interlude(making)._replace(subject=f"the spectrum's image {number}")

    def _ask_extension(self, number: int, link: ChainLink, step: int) -> Ask:
        settings, images = self._settings, self._record.images
        held = enumerate(map(images.__getitem__, settings.held_for(number)), FIRST_HELD)
        digests = {slot: image.digest for slot, image in held if image.norm}
        data = codec.encode(Extend(link, settings.stride, digests, settings.energy))
        return Ask(Operate(KIND, step, data, (PSI,)))

    def _ask_about(self, link: ChainLink, files: dict[str, StoredState] | None = None) -> Ask:
        """Ask the ranks to show that they hold the vectors of a link, or to load them."""
        digests = dict(zip((PSI, _LAM), link.digests, strict=False))
        request = Operate(KIND, self.step, b"", (*digests,), files or {}, CIRCUIT_END)
        return Ask(request, (), digests, f"a vector of step {self.step}", is_interlude=True)

    def _interlude(self, request: MakeImage | HoldImage) -> Ask:
        return Ask(Operate(KIND, self.step, codec.encode(request), (PSI,)), is_interlude=True)


def _ends_of(number: int) -> list[str]:
    return [end_name(number, name) for name in (PSI, _LAM)]


def _image(number: int) -> str:
    return f"image {number}"
