"""Finds every number that rests in a rank while it computes, and changes each of them in turn.

Nothing is listed by hand. The numbers are those that the worker and the variables of the calls
under way hold, so a new field or variable is tried as soon as it exists.
"""

import ctypes
import inspect
from collections import deque
from contextlib import ExitStack
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
import pytest

from qshard import codec
from qshard.errors import CorruptionError
from qshard.numerics.custody import Custody, ValueSeal, hash_on_arrival
from qshard.numerics.seals import Seal
from qshard.rank import answers, growing, saving
from qshard.rank import worker as worker_module
from qshard.rank.eigen.trips import VectorTrip
from qshard.rank.position import RankPosition
from qshard.rank.program import Program
from qshard.rank.state import LocalState
from qshard.rank.worker import Worker
from tests.support.searches import OPERATIONS

LONG_CALLS = (
    (LocalState, "_run_passes"),
    (LocalState, "digest_sums"),
    (LocalState, "check_copies"),
    (VectorTrip, "run_here"),
    (saving, "write_shards"),
    (answers, "_read"),
    (growing, "grown_plan"),
    (worker_module, "update"),
)
"""Those in which a rank spends its time, or waits for others."""
_OPENED = "qshard.rank.", "qshard.orbitals.", "qshard.model.relaxation"
_TRIED_ELSEWHERE = LocalState, Program, Seal, ValueSeal, Custody


class Strike(NamedTuple):
    name: str
    moment: int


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


class Trial:
    """Serves requests on new workers, with one strike. The last of several is not struck.

    If it `moves`, the rank is handed over at the first pause point after the strike.
    """

    def __init__(self, program, mesh, folder, strike=None, moves=False):
        leave = self._leave if moves else None
        self._new_worker = partial(Worker, program, mesh, 1, folder, int, OPERATIONS, leave)
        self.worker, self._strike, self._must_move = self._new_worker(), strike, False
        self.names = []
        """For each moment, those of the numbers that rest."""

    def reports(self, requests, wanted=None):
        """List the reports, up to the first that differs from the `wanted` one."""
        struck, reports = max(len(requests) - 1, 1), []
        with ExitStack() as self._mending:
            for number, request in enumerate(requests):
                with pytest.MonkeyPatch.context() as patch:
                    for owner, name in LONG_CALLS if number < struck else ():
                        patch.setattr(owner, name, self._after_a_moment(getattr(owner, name)))
                    report = self.answer(request)
                assert report.is_intact
                reports.append(codec.encode(msgspec.structs.replace(report, seconds={})))
                if wanted and reports[-1] != wanted[number]:
                    break
        return reports

    def answer(self, request):
        while True:
            try:
                return _sent(self.worker.handle(_sent(request), True, hash_on_arrival(request)))
            except _Left:
                self.worker = self._new_worker()
                self.worker.stand_by()
                self.worker.take_over(self._position, self._arrive)

    def _after_a_moment(self, function):
        def call(*arguments, **options):
            strike, moment = self._strike, len(self.names)
            is_due = strike is None or strike.moment == moment
            held = numbers_held(inspect.currentframe()) if is_due else {}
            self.names.append([*held])
            if strike and is_due:
                self._mending.callback(flip_bit(held[strike.name]))
                self._must_move = True
            return function(*arguments, **options)

        call.__name__ = function.__name__
        return call

    def _leave(self):
        if self._must_move:
            worker, self._must_move = self.worker, False
            self._position = codec.decode(codec.encode(worker.position()), RankPosition)
            self._vectors = [vector.copy() for vector in worker.vectors[: self._position.vectors]]
            self._fingerprint = worker.fingerprint(self._position.vectors)
            worker._state.custody = Custody()  # A real rank is killed, and makes no more checks.
            raise _Left

    def _arrive(self):
        with self.worker.pausing():
            for own, given in zip(self.worker.vectors, self._vectors, strict=False):
                own[:] = given
            if self.worker.fingerprint(self._position.vectors) != self._fingerprint:
                raise CorruptionError("the successor holds other values")


def _sent(message):
    return codec.decode(codec.encode(message), type(message))


def strike_each_number(program, requests, folder, moves, mesh):
    """Strike each number at the first and the last moment of its life.

    Return the strikes that changed a report unnoticed, and how many were detected.
    """
    twin = Trial(program, mesh, folder / "twin", None, moves)
    wanted = twin.reports(requests)
    every = [Strike(name, moment) for moment, names in enumerate(twin.names) for name in names]
    strikes = {Strike(*item) for order in (every, every[::-1]) for item in dict(order).items()}
    missed, detected = [], 0
    for number, strike in enumerate(sorted(strikes)):
        try:
            if (
                Trial(program, mesh, folder / str(number), strike, moves).reports(requests, wanted)
                != wanted
            ):
                missed.append(strike)
        except CorruptionError:
            detected += 1
    return missed, detected
