"""The stamps that leaders have given to witnesses, by which a restore with memory is noticed.

A machine that is restored with its memory stays in its generation, and soon passes the marks
that it has lost. But each stamp is in the ledger before it is given, so it is lost with them.
"""

from bisect import bisect_right
from contextlib import suppress

from msgspec import Struct, field
from msgspec.structs import replace

from qshard import codec
from qshard.cluster.etcd.witness import Testimony
from qshard.storage.envelope import unwrap_as, wrap
from qshard.storage.ledger import DamagedError, FencedError, HighWaterMark, Log, UnavailableError
from qshard.storage.register import Register

_MODULUS, _STORED = 64, 63
"""A stamp is in the ledger if it leaves this remainder. 0.4.1 left its coordinator's number."""
_PAGE_STAMPS, _KEPT_PAGES = 256, 2048
_KEPT_GENERATIONS = 32
_FORGOTTEN = " before a restore"


class _Stamps(Struct, frozen=True):
    """An entry of the log. Its stamps rise, and follow those of its pages."""

    pages: int = field(name="pages", default=0)
    recent: tuple[int, ...] = field(name="recent", default=())
    spans: dict[str, tuple[HighWaterMark, HighWaterMark]] = field(
        name="spans", default_factory=dict
    )
    """The first and last mark of each generation that got one. An import may hold others."""

    def should_hold(self, seen: Testimony) -> bool:
        first, last = self.spans.get(seen.generation or "", (seen.high_water, seen.high_water))
        return first < seen.high_water <= last

    def with_stamp_of(self, seen: Testimony) -> "_Stamps":
        spans, generation = dict(self.spans), seen.generation or ""
        first, last = spans.pop(generation, (seen.high_water, seen.high_water))
        spans[generation] = first, max(last, seen.high_water)
        kept = dict([*spans.items()][-_KEPT_GENERATIONS:])
        return _Stamps(self.pages, (*self.recent, seen.stamp), kept)


class _Page(Struct, frozen=True):
    """Earlier stamps, in an object whose name a later page takes over."""

    number: int = field(name="number")
    stamps: tuple[int, ...] = field(name="stamps")


class GivenTestimony:
    """The last half million stamps, in `log`. One thread gives them, and any may examine one."""

    def __init__(self, log: Log) -> None:
        self._log, self._register = log, Register(log, _Stamps)
        self._lately: tuple[int, ...] = ()
        """Stamps that are known to be stored. Most witnesses show one of them."""

    @staticmethod
    def unstored(seen: Testimony, earliest: int) -> Testimony:
        """Give a testimony a stamp that no later leader will miss."""
        return replace(seen, stamp=earliest + -earliest % _MODULUS)

    def stamped(self, seen: Testimony, earliest: int) -> Testimony:
        """Give a testimony a stamp of its own, and store that if the ledger takes it."""
        with suppress(UnavailableError):
            while True:
                with suppress(FencedError):
                    return self._store(seen, earliest)
        self._register.is_ours = False
        return self.unstored(seen, earliest)

    def needs_reading(self, seen: Testimony) -> bool:
        """Tell whether `examined` must ask the ledger."""
        return seen.stamp % _MODULUS == _STORED and seen.stamp not in self._lately

    def examined(self, seen: Testimony) -> Testimony:
        """Put a testimony in a generation apart, if the ledger has lost its stamp.

        Damage shows nothing.
        """
        with suppress(DamagedError):
            stamps = _load(Register(self._log, _Stamps))
            if stamps.should_hold(seen) and self._lacks(stamps, seen.stamp):
                return replace(seen, generation=f"{seen.generation}{_FORGOTTEN}")
        return seen

    def _store(self, seen: Testimony, earliest: int) -> Testimony:
        register = self._register
        stamps = (register.is_ours and register.value) or _load(register)
        earliest = max(earliest, stamps.recent[-1] + 1) if stamps.recent else earliest
        seen = replace(seen, stamp=earliest + (_STORED - earliest) % _MODULUS)
        lately = self._lately if register.is_ours else stamps.recent
        if len(stamps.recent) >= _PAGE_STAMPS:
            name, page = _page_name(stamps.pages), _Page(stamps.pages, stamps.recent)
            self._log.put(name, wrap(name, codec.encode(page)))
            stamps = replace(stamps, pages=stamps.pages + 1, recent=())
        register.store(stamps.with_stamp_of(seen))
        self._lately = (*lately[-_PAGE_STAMPS:], seen.stamp)
        return seen

    def _lacks(self, stamps: _Stamps, stamp: int) -> bool:
        """Tell whether it is missing from the page where it belongs. The oldest have gone."""
        if stamp >= stamps.recent[0]:
            return stamp not in stamps.recent
        pages = range(max(0, stamps.pages - _KEPT_PAGES + 1), stamps.pages)
        place = bisect_right(pages, stamp, key=lambda number: self._page(number)[0])
        return place > 0 and stamp not in self._page(pages[place - 1])

    def _page(self, number: int) -> tuple[int, ...]:
        name = _page_name(number)
        page: _Page = unwrap_as(self._log, name, self._log.get(name), _Page)
        if page.number != number:
            raise DamagedError(f"{self._log.locate(name)} has been replaced")
        return page.stamps


def _load(register: Register[_Stamps]) -> _Stamps:
    """Read the newest entry. If that may be lost, the log begins anew and misses no stamp."""
    with suppress(DamagedError):
        stamps = register.load()
        if stamps and register.damaged.keys() <= register.kept.keys():
            return stamps
    return _Stamps()


def _page_name(number: int) -> str:
    return f"page-{number % _KEPT_PAGES}"
