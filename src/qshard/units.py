"""Formats sizes, durations and counts for messages and tables."""

CHEMICAL_ACCURACY = 1.6e-3
"""In hartree."""

_SIZES = ("B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB")
_DURATIONS = ((2 * 86400, 86400, "days"), (2 * 3600, 3600, "h"), (120, 60, "min"), (1, 1, "s"))

COMPILING_BYTES = 768 << 20
"""Enough for one compiler of kernels, and for the idle node beside it."""

UNLIMITED_STEPS = 1 << 40
"""The length of a run that only its convergence ends."""


def size(count_bytes: float) -> str:
    power = min(max(int(count_bytes).bit_length() - 1, 0) // 10, len(_SIZES) - 1)
    return f"{figures(count_bytes / 1024**power)} {_SIZES[power]}"


def duration(seconds: float) -> str:
    for least, unit, name in _DURATIONS:
        if seconds >= least:
            return f"{figures(seconds / unit)} {name}"
    return f"{figures(1000 * seconds)} ms"


def counted(count: int, noun: str) -> str:
    return f"{count:,} {noun}" + "s" * (count != 1)


def figures(value: float) -> str:
    return f"{value:.3g}" if value < 100 else f"{value:,.0f}"


def several_of(name: str, count: int) -> str:
    """Count a name whose first word is its noun, as in "3 singlets of symmetry A1"."""
    noun, space, rest = name.partition(" ")
    return f"{counted(count, noun)}{space}{rest}"
