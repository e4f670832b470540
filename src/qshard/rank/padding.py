"""The check that the padding of labelled rows is zero. Digests and norms leave it out."""

import numpy as np

from qshard.errors import CorruptionError
from qshard.kernels.state.digest import count_non_zeros
from qshard.numerics.checksums import checked_cache
from qshard.rank.state import LocalState
from qshard.state.ownership import Ownership

_padding_of = checked_cache(2)(Ownership.padding_of)


def check_padding(state: LocalState) -> None:
    """Raise `CorruptionError` if psi's padding is not zero.

    Kernels may load whole vectors there, and count on zeros.
    """
    runs = _padding_of(state.ownership, state.mesh.rank, state.layout)
    if len(runs):
        count = np.zeros(1, np.int64)
        state.scan(count_non_zeros, state.work.psi, runs, count)
        if count[0]:
            raise CorruptionError("the state is damaged: the padding of its rows is not zero")
