"""What a client may choose about a job. None of it changes a bit of a started run."""

import operator
from collections.abc import Iterable, Sequence
from numbers import Real
from typing import Any, Literal, TypeAlias, get_args

from msgspec import Struct, field
from msgspec.structs import asdict, force_setattr, replace

from qshard.arithmetic.grid import RoundingChoice
from qshard.errors import InputError
from qshard.state.sector import Storage

Auto: TypeAlias = Literal["auto"]
Ranks: TypeAlias = int | Literal["auto", "all"]
"""Without a number: as many of a standing cluster's slots as shorten a step, or all of them."""
Transport: TypeAlias = Literal["auto", "tcp"]

SaveState: TypeAlias = Literal["final", "never"] | int
"""When shard files are written. A number K means every K steps, and at the end."""

MAX_RANKS = 1 << 16
_MAX_PRIORITY = 1_000_000
_MAX_THREADS = 4096
_MAX_SPARE_GIB = 1 << 20
_MAX_STEPS = (1 << 53) - 1


class JobOptions(Struct, frozen=True):
    """The options that a job runs with. A run stores all of them, under these names.

    No field has a default, so a stored run never depends on a release's defaults. A field that is
    added later needs one, which must say what runs did before it existed.
    """

    ranks: int | None = field(name="ranks")
    """None takes every slot of a standing cluster but the spares."""
    threads: int | None = field(name="threads")
    """Per rank. None shares each machine's usable cores among its ranks."""
    spares: int = field(name="spares")
    """Idle slots, kept ready to take over the ranks of a machine that leaves.

    With a withdrawal in every step, handovers raised useful time from 46% to 93%. A new run has
    none, since they compute nothing. Keep some on spot machines, as many as `plan` forecasts
    (journal/handover.md, journal/saved-positions.md).
    """
    min_ranks: int = field(name="min_ranks")
    transport: Transport = field(name="transport")
    layout: tuple[int, ...] | None = field(name="layout")
    """The qubit at each index bit at the start, lowest first. Used when a plan is made."""
    storage: Storage = field(name="storage", default="full")
    """Used when a plan is made.

    "half" halves the memory of a circuit that ends with its singles. A new run's "auto" seldom
    takes it, since UCCSD's steps get 5 to 60% slower. Ask for it when other programs hold the
    memory that the whole sector needs (journal/last-singles.md).

    "even" sends a third less for such a circuit. "auto" takes it only for large sectors, since it
    costs a step about a tenth of a second. Ask for it on slow links (journal/even-tour.md).
    """
    ranks_by_forecast: bool = field(name="ranks_by_forecast", default=False)
    """Without `ranks`, leave out the slots that would not shorten a step."""
    priority: int = field(name="priority", default=0)
    """A job displaces runs of a lower one."""
    spare_memory_gib: float | None = field(name="spare_memory_gib", default=None)
    """Of each rank. A plan counts on it, and so lends psi also where that is slow without it.

    That gains 4 to 27% where a molecule's full vector has a dear forward sweep. It is off
    because small machines would lose a quarter. State it on roomy ones (journal/lent-psi.md).
    """
    rounding: RoundingChoice = field(name="rounding", default="none")
    """Used when a plan is made. "grid" rounds amplitudes before every exchange that it can, and
    "auto" where that is forecast to shorten a step (journal/grid.md)."""

    @property
    def spare_bytes(self) -> int:
        return int((self.spare_memory_gib or 0) * (1 << 30))

    @property
    def chooses_ranks(self) -> bool:
        return self.ranks_by_forecast and not self.ranks


DEFAULTS = JobOptions(
    ranks=None,
    threads=None,
    spares=0,
    min_ranks=1,
    transport="auto",
    layout=None,
    storage="auto",
    ranks_by_forecast=True,
    rounding="auto",
)


class Options(Struct, frozen=True):
    """The `JobOptions` that a user gave. None is not given, and "auto" lets qshard choose."""

    ranks: Ranks | None = None
    threads: int | Auto | None = None
    spares: int | None = None
    min_ranks: int | None = None
    transport: Transport | None = None
    layout: Sequence[int] | Auto | None = None
    storage: Storage | None = None
    priority: int | None = None
    spare_memory_gib: float | Auto | None = None
    rounding: RoundingChoice | None = None

    def __post_init__(self) -> None:
        for name, least, most, words in (
            ("ranks", 1, MAX_RANKS, ("auto", "all")),
            ("threads", 1, _MAX_THREADS, ("auto",)),
            ("spares", 0, MAX_RANKS, ()),
            ("min_ranks", 1, MAX_RANKS, ()),
            ("priority", -_MAX_PRIORITY, _MAX_PRIORITY, ()),
        ):
            value = getattr(self, name)
            if value is not None and not (isinstance(value, str) and value in words):
                force_setattr(self, name, whole_number(name.replace("_", "-"), value, least, most))
        if (spare := self.spare_memory_gib) is not None and not _is_auto(spare):
            if not (isinstance(spare, Real) and 0 <= float(spare) <= _MAX_SPARE_GIB):
                raise InputError(
                    f"--spare-memory-gib is {spare!r}, but must be auto or a number from 0 to "
                    f"{_MAX_SPARE_GIB:,}"
                )
            force_setattr(self, "spare_memory_gib", float(spare))
        if self.transport not in (None, "auto", "tcp"):
            raise InputError(f"--transport is {self.transport!r}, but must be auto or tcp")
        if self.rounding not in (None, *get_args(RoundingChoice)):
            raise InputError(f"--rounding is {self.rounding!r}, but must be auto, grid or none")
        if self.storage not in (None, *get_args(Storage)):
            raise InputError(
                f"--storage is {self.storage!r}, but must be auto, full, sector, irrep, half or "
                "even"
            )
        if self.layout is not None and not _is_auto(self.layout):
            if not isinstance(self.layout, Iterable):
                raise InputError(f"--layout is {self.layout!r}, but must list qubits")
            force_setattr(self, "layout", tuple(whole_number("layout", q, 0) for q in self.layout))

    def applied_to(self, base: JobOptions) -> JobOptions:
        """`base`, with each option that was given in its place."""
        given = {name: value for name, value in asdict(self).items() if value is not None}
        with_words = "ranks", "threads", "layout", "spare_memory_gib"
        chosen = [name for name in with_words if isinstance(given.get(name), str)]
        if "ranks" in chosen:
            given["ranks_by_forecast"] = self.ranks == "auto"
        return replace(base, **given | dict.fromkeys(chosen))


def whole_number(option: str, value: Any, least: int, most: int = _MAX_STEPS) -> int:
    """`value` as a Python integer. NumPy's integers are accepted."""
    try:
        number = operator.index(value)
    except TypeError:
        raise InputError(f"--{option} is {value!r}, but must be a whole number") from None
    if not least <= number <= most:
        raise InputError(f"--{option} is {number}, but must be from {least:,} to {most:,}")
    return number


def check_schedule(
    steps: int | None, save_state: SaveState | None
) -> tuple[int | None, SaveState | None]:
    """Check both options, and return them with their numbers as Python integers."""
    if steps is not None:
        steps = whole_number("steps", steps, 1)
    if save_state is not None and not isinstance(save_state, str):
        save_state = whole_number("save-state", save_state, 1)
    elif save_state not in (None, "final", "never"):
        raise InputError(f"--save-state is {save_state!r}, but must be final, never or a count")
    return steps, save_state


def _is_auto(value: object) -> bool:
    return isinstance(value, str) and value == "auto"
