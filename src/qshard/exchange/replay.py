"""A record of a request so far, by which another process can arrive at the same place in it.

An *effect* is a call that needs the vectors or other ranks: a pass, a local sum, a collective.
A rank records what each effect returns. Its successor runs the same Python, and is given those
results instead of the calls. So its local variables come out the same, whatever they are.
"""

from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple, TypeVar

import numpy as np
import xxhash
from numpy.typing import NDArray

from qshard import codec
from qshard.errors import AttemptError, CorruptionError
from qshard.numerics.checksums import hash_of

T = TypeVar("T")

_MOST_BYTES = 16 << 20
_PAUSE_POINT = "a pause point"


class RecordedEffect(NamedTuple):
    name: str
    encoded: bytes


class Replay:
    """Records one request's effects, or plays them back. Without `at_pause_point` it is off.

    `activity` gives a number that every kernel changes, which shows a call that was not recorded.
    """

    def __init__(self, activity: Callable[[], int] = int) -> None:
        self.at_pause_point: Callable[[], None] | None = None
        self.phase = ""
        """Of the last pause point."""
        self._activity, self._is_recording = activity, False
        self._unplayed: deque[RecordedEffect] = deque()
        self._on_arrival: Callable[[], None] = lambda: None
        self.begin()

    @property
    def digest(self) -> int:
        """Hash the effects as they were when they were recorded, or played."""
        return self._hasher.intdigest()

    @property
    def effects(self) -> list[RecordedEffect]:
        """Return the record up to the pause point at which the rank stands."""
        if self._gap:
            raise AttemptError(f"the request cannot be handed over: {self._gap}")
        if xxhash.xxh3_64_intdigest(b"".join(own for _, own in self._effects)) != self.digest:
            raise CorruptionError("the record of the request is damaged in memory")
        return self._effects

    def begin(self) -> None:
        """Start the record of a request."""
        self._effects: list[RecordedEffect] = []
        self._hasher, self._size_bytes, self._gap = xxhash.xxh3_64(), 0, ""
        self._is_recording, self._last_activity = bool(self.at_pause_point), self._activity()

    def end(self) -> None:
        """Let the rest of the request have no pause points. All ranks must do so alike."""
        self._is_recording = False

    def require_nothing_to_play(self) -> None:
        """Refuse a request that cannot reach the checkpoint which the rank has taken over."""
        if self._unplayed:
            raise AttemptError("a request without pause points cannot go on from a position")

    def play(self, effects: Sequence[RecordedEffect], on_arrival: Callable[[], None]) -> None:
        """Give the next request these results, and call `on_arrival` at their last pause point."""
        self._unplayed, self._on_arrival = deque(effects), on_arrival

    @contextmanager
    def suspended(self) -> Iterator[None]:
        was_recording, self._is_recording = self._is_recording, False
        try:
            yield
        finally:
            self._is_recording = was_recording

    def result_of(self, kind: Any, effect: Callable[..., T], *arguments: Any) -> T:
        """Call an effect that returns a `kind`. It may change only the vectors and their sums."""
        if not self._is_recording:
            return effect(*arguments)
        if self._unplayed:
            played: T = codec.decode(self._play_next(effect.__name__), kind)
            return played
        self._note_unrecorded_work(effect.__name__)
        with self.suspended():
            result = effect(*arguments)
        self._last_activity = self._activity()
        if (
            self._size_bytes + (result.nbytes if isinstance(result, np.ndarray) else 0)
            > _MOST_BYTES
        ):
            self._gap = "its record is too long"
        if not self._gap:
            self._append(RecordedEffect(effect.__name__, codec.encode(result)))
        return result

    def change_in_place(self, effect: Callable[[], None], arguments: Sequence[object]) -> None:
        """Call an effect that leaves its results in some of the arrays among its `arguments`."""
        if not self._is_recording:
            effect()
            return
        arrays = [argument for argument in arguments if isinstance(argument, np.ndarray)]

        def find_changes() -> dict[int, NDArray[Any]]:
            hashes = [hash_of([array]) for array in arrays]
            effect()
            return {at: array for at, array in enumerate(arrays) if hash_of([array]) != hashes[at]}

        for at, changed in self.result_of(dict[int, NDArray[Any]], find_changes).items():
            if arrays[at].shape == changed.shape:
                arrays[at][...] = changed
            else:  # It has a row of sums for each thread, and was recorded with other threads.
                arrays[at][0], arrays[at][1:] = changed.sum(axis=0), 0

    def pause_point(self, phase: str) -> None:
        """Mark a place that all ranks pass, with the same sends queued and nothing in scratch."""
        if not (self._is_recording and self.at_pause_point):
            return
        self.phase = phase
        self._note_unrecorded_work(_PAUSE_POINT)
        with self.suspended():
            if not self._unplayed:
                self._append(RecordedEffect(_PAUSE_POINT, b""))
                self.at_pause_point()
            else:
                self._play_next(_PAUSE_POINT)
                if not self._unplayed:
                    self._on_arrival()
        self._last_activity = self._activity()

    def _note_unrecorded_work(self, before: str) -> None:
        if self._activity() != self._last_activity:
            self._gap = self._gap or f"a kernel ran outside any effect, before {before}"

    def _play_next(self, name: str) -> bytes:
        effect = self._unplayed.popleft()
        if effect.name != name:
            raise AttemptError(f"the replay came to {name} where the record has {effect.name}")
        self._append(effect)
        return effect.encoded

    def _append(self, effect: RecordedEffect) -> None:
        self._effects.append(effect)
        self._hasher.update(effect.encoded)
        self._size_bytes += len(effect.encoded)
