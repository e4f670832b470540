"""The error by which ranks name the machine that has damaged their state."""

from qshard.errors import CorruptionError


class LocatedDamageError(CorruptionError):
    """The damage arose on the machine of the one suspect, whichever rank has found it."""
