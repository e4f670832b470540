"""Tests of a processor on small problems, for work that no other machine repeats."""

import math

import numpy as np

from qshard.arrays import Floats
from qshard.errors import CorruptionError

_TOLERANCE = 1e-12


def require_answer(subject: str, found: float, known: float, rank: int = 0) -> None:
    """Raise `CorruptionError`, and blame the rank, unless it has found what a sound one does."""
    if not abs(found - known) <= _TOLERANCE:
        message = f"a test of {subject} gave {found!r} for {known!r}"
        raise CorruptionError(f"{message}. Its CPU is faulty", (rank,))


def made_up(*shape: int) -> Floats:
    """Fill an array with irregular numbers between -1/2 and 1/2, alike on every machine."""
    counts = np.arange(1, 1 + math.prod(shape))
    return np.reshape(counts * counts * 37 % 1009 / 1009 - 0.5, shape)
