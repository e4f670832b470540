"""Finds every number that rests in a rank while it computes, and changes each of them in turn.

Nothing is listed by hand. The numbers are those that the worker and the variables of the calls
under way hold, so a new field or variable is tried as soon as it exists.
"""

import ctypes
import inspect
from collections import deque
from contextlib import ExitStack
from functools import partial
from itertools import chain, count
from typing import NamedTuple

import msgspec
import numpy as np
import pytest

from qshard import codec
from qshard.errors import AttemptError, CorruptionError
from qshard.model.relaxation import OrbitalStart
from qshard.numerics.checksums import Checksum
from qshard.numerics.custody import Custody, ValueChecksum, hash_on_arrival
from qshard.optimizers.state import join_blocks
from qshard.rank import answers, checkpoint_store, growing, saving
from qshard.rank import worker as worker_module
from qshard.rank.algebra.trips import VectorTrip
from qshard.rank.checkpoint import RankCheckpoint
from qshard.rank.checkpoint_store import CheckpointStore
from qshard.rank.executor import Executor
from qshard.rank.program import Program
from qshard.rank.requests import CheckpointReply, Report, Step
from qshard.rank.state import LocalState
from qshard.rank.worker import Worker
from qshard.storage.checkpoint import Checkpoint
from qshard.storage.checkpoint_files import CheckpointReader
from tests.support.meshes import run_on_mesh
from tests.support.searches import OPERATIONS

LONG_CALLS = (
    (Executor, "_run_passes"),
    (LocalState, "digest_sums"),
    (LocalState, "check_copies"),
    (VectorTrip, "run_here"),
    (saving, "write_shards"),
    (answers, "_read"),
    (growing, "grown_plan"),
    (worker_module, "update"),
    (checkpoint_store, "write_checkpoint"),
    (CheckpointReader, "read_vectors"),
    (Worker, "stand_by"),
)
"""Those in which a rank spends its time, or waits for others."""
_OPENED = (
    *("qshard.rank.", "qshard.orbitals.", "qshard.model.relaxation"),
    *("qshard.exchange.replay", "qshard.sweeps.workspace"),
)
_TRIED_ELSEWHERE = Program, Checksum, ValueChecksum, Custody


class Strike(NamedTuple):
    name: str
    rank: int
    moment: int
    pause: int
    """The number of the next pause point."""


_NO_STRIKE = Strike("", -1, -1, -1)
_PATIENCE = {"deadline_s": 3000, "silence_s": 600}


def numbers_held(frame):
    """Name the floats, hashes, bytes and arrays that a request's calls hold, up to this frame."""
    waiting, seen, found = deque(), {}, {}
    while frame.f_code is not Trial.answer.__code__:
        if frame.f_globals["__name__"].startswith(_OPENED):
            own = frame.f_locals.items()
            waiting.extendleft((f"{frame.f_code.co_name}: {key}", value) for key, value in own)
        frame = frame.f_back
    worker = frame.f_locals["self"].worker
    while waiting:
        name, value = waiting.popleft()
        if id(value) in seen or isinstance(value, _TRIED_ELSEWHERE) or value is worker._plan:
            continue
        seen[id(value)] = value
        if _is_number(value, worker):
            found[name] = value
        waiting.extend((f"{name}.{key}", part) for key, part in _parts_of(value))
    return found


def _is_number(value, worker):
    """Python shares small values, and other tests strike the vectors."""
    if isinstance(value, np.ndarray):
        return value.size and not any(np.may_share_memory(value, own) for own in worker.vectors)
    if isinstance(value, float):
        return np.isfinite(value) and value not in (0, 0.5, 1, -1, 2)
    return abs(value) > 1 << 32 if type(value) is int else type(value) is bytes and len(value) > 8


def _parts_of(value):
    if isinstance(value, msgspec.Struct):
        return msgspec.structs.asdict(value).items()
    if isinstance(value, list):  # Its items are of one kind.
        return [*enumerate(value)][:: max(len(value) - 1, 1)]
    if isinstance(value, tuple | dict):
        return value.items() if isinstance(value, dict) else enumerate(value)
    return vars(value).items() if type(value).__module__.startswith(_OPENED) else ()


def flip_bit(value):
    """Change a value in its own memory, and return what changes it back."""
    if isinstance(value, np.ndarray):
        index = np.unravel_index(np.argmax(abs(value)), value.shape)
        place = value.ctypes.data + int(np.dot(index, value.strides))
        place += value.real.itemsize - 3 if value.dtype.kind in "fc" else 0
    elif isinstance(value, bytes):
        place = id(value) + bytes.__basicsize__ - 1 + len(value) // 2
    else:
        place = id(value) + (
            float.__basicsize__ - 3 if isinstance(value, float) else int.__basicsize__
        )

    def flip(_=value):
        ctypes.c_uint8.from_address(place).value ^= 1

    flip()
    return flip


class _Left(Exception):
    """The worker has given its state away."""


class _Detected(Exception):
    """The request with this number has failed, as an attempt may."""


class _Missed(Exception):
    """All ranks have answered a request, and not as the twin's did."""


class Trial:
    """Serves requests on one of a mesh's ranks, with one strike. The last of several is not struck.

    With `moves`, which is "handover" or "checkpoint", all ranks go on in new workers at the first
    pause point after the strike. They also do so once in the last struck request, so that what a
    move holds is struck too.
    """

    def __init__(self, program, mesh, folder, strike=None, moves=None):
        self._mesh, self._folder, self._moves = mesh, folder / str(mesh.rank), moves
        pause = self._pause if moves else None
        self._new_worker = partial(Worker, program, mesh, 1, folder, int, OPERATIONS, pause)
        self.worker, self._strike, self._pauses = self._new_worker(), strike, 0
        self._moving_at, self._moments = {strike.pause} if strike else set(), 0
        self.strikes = []
        """Without a strike, all that could have been made."""

    def reports(self, requests, wanted=None):
        struck, reports = max(len(requests) - 1, 1), []
        with ExitStack() as self._mending:
            for number, request in enumerate(requests):
                if number == struck - 1:
                    self._moving_at.add(self._pauses + 1)
                with pytest.MonkeyPatch.context() as patch:
                    for owner, name in LONG_CALLS if number < struck else ():
                        patch.setattr(owner, name, self._after_a_moment(getattr(owner, name)))
                    try:
                        report = self.answer(request)
                    except AttemptError as error:
                        if not (isinstance(error, CorruptionError) or ".position is" in str(error)):
                            raise
                        raise _Detected(number) from error
                assert report.is_intact
                self._gather(None)  # A leader commits nothing if another rank fails.
                varying = ("bytes_sent", "wire_bytes") if self._mesh.ranks > 1 else ()  # over TCP
                costs = {"seconds": {}} | dict.fromkeys(varying, 0)
                reports.append(msgspec.structs.replace(report, **costs))
                if wanted and codec.encode(reports[-1]) != wanted[number][self._mesh.rank]:
                    raise _Missed
        return [*map(codec.encode, reports)]

    def answer(self, request):
        while True:
            self._request = _sent(request)
            try:
                return _sent(self.worker.handle(self._request, True, hash_on_arrival(request)))
            except _Left:
                pass
            self.worker = self._new_worker()
            if self._moves == "position":
                request = self._restore()
            else:
                self.worker.stand_by()
                self.worker.take_over(self._checkpoint, self._arrive)

    def _after_a_moment(self, function):
        def call(*arguments, **options):
            strike, now = self._strike, (self._mesh.rank, self._moments, self._pauses)
            self._moments += 1
            if strike is None:
                held = numbers_held(inspect.currentframe())
                self.strikes += (Strike(name, *now) for name in held)
            elif strike[1:] == now:
                self._mending.callback(flip_bit(numbers_held(inspect.currentframe())[strike.name]))
            return function(*arguments, **options)

        call.__name__ = function.__name__
        return call

    def _gather(self, value, kind=None):
        with self._mesh.replay.suspended():
            return [codec.decode(each, kind) for each in self._mesh.all_gather(codec.encode(value))]

    def _pause(self):
        worker, self._pauses = self.worker, self._pauses + 1
        if self._pauses - 1 not in self._moving_at:
            return
        if self._moves == "position":
            self._save()
        else:
            self._checkpoint = codec.decode(codec.encode(worker.checkpoint()), RankCheckpoint)
            self._vectors = [vector.copy() for vector in worker.vectors[: self._checkpoint.vectors]]
            self._fingerprint = worker.fingerprint(self._checkpoint.vectors)
        worker._state.custody = Custody()  # A real rank is killed, and makes no more checks.
        raise _Left

    def _arrive(self):
        with self.worker.pausing():
            for own, given in zip(self.worker.vectors, self._vectors, strict=False):
                own[:] = given
            if self.worker.fingerprint(self._checkpoint.vectors) != self._fingerprint:
                raise CorruptionError("the successor holds other values")

    @property
    def _store(self):
        return CheckpointStore(self.worker, self._mesh, self._folder / f"position-{self._pauses}")

    def _save(self):
        replies = self._gather(self._store.save(self._request), CheckpointReply)
        if problems := [reply.problem for reply in replies if reply.problem]:
            raise CorruptionError(problems[0])
        self._saved = Checkpoint(
            folder="",
            inputs="",
            arrangement=replies[0].arrangement,
            machines={str(rank): 1 for rank in range(self._mesh.ranks)},
            files=tuple(reply.file for reply in replies),
            attempts=replies[0].attempts,
            work_seconds=1.0,
            save_seconds=1.0,
        )

    def _restore(self):
        """Return the request that the files hold, which the leader sends in place of its own."""
        first, *_ = self._gather(self._store.restore(self._saved), CheckpointReply)
        if first.problem:
            raise CorruptionError(first.problem)
        return first.request


def _sent(message):
    return codec.decode(codec.encode(message), type(message))


def _after_a_failure(requests, committed):
    """List what new ranks are sent after these reports. A training goes on from the last."""
    done, request = len(committed), requests[len(committed)]
    if not (done and isinstance(request, Step)):
        return requests
    reports = [codec.decode(each, Report) for each in committed[-1]]
    start, orbitals = join_blocks([each.optimizer for each in reports]), requests[0].orbitals
    orbitals = orbitals and OrbitalStart(orbitals.integrals, reports[0].outcome.orbitals)
    return [msgspec.structs.replace(request, start=start, orbitals=orbitals), *requests[done + 1 :]]


def strike_each_number(program, requests, folder, moves, sample=slice(None)):
    """Strike each number of each rank, at the first and the last moment of its life.

    Return the strikes that changed a report unnoticed, and how many were detected. After those,
    new ranks must get the twin's remaining reports from what was reported before.
    """
    machines, folders = [1] * program.placement.ownership.ranks, count()

    def run(work):
        return run_on_mesh(partial(work, folder / str(next(folders))), machines, **_PATIENCE)

    def twin(own, mesh):
        trial = Trial(program, mesh, own, None, moves)
        return trial.reports(requests), trial.strikes

    def struck(strike, own, mesh, requests=requests):
        Trial(program, mesh, own, strike, moves).reports(requests, wanted[-len(requests) :])

    def failure_of(attempt, *arguments):
        try:
            attempt(*arguments)
        except Exception as error:
            return error

    def all_in_one_process(own, mesh):
        return [failure_of(struck, each, own / str(k), mesh) for k, each in enumerate(strikes)]

    by_rank, possible = zip(*run(twin), strict=True)
    wanted, every = [*zip(*by_rank, strict=True)], [*chain(*possible)]
    ends = ({each[:2]: each for each in order}.values() for order in (every, every[::-1]))
    strikes = sorted({*chain(*ends)})[sample]
    if len(machines) == 1:
        (failures,) = run(all_in_one_process)
    else:  # A rank that fails leaves the others waiting.
        failures = [failure_of(run, partial(struck, each)) for each in strikes]
    detected = [error.args[0] for error in failures if isinstance(error, _Detected)]
    for number in set(detected):
        run(partial(struck, _NO_STRIKE, requests=_after_a_failure(requests, wanted[:number])))
    pairs = zip(strikes, failures, strict=True)
    return [each for each in pairs if each[1] and not isinstance(each[1], _Detected)], len(detected)
