"""Runs a rotation that pairs amplitudes of different shards."""

from collections.abc import Sequence

import numpy as np

from qshard.arithmetic.gate_passes import StreamPass
from qshard.arrays import Floats
from qshard.kernels.gates.streaming import stream_rotation
from qshard.numerics.checksums import unchanged
from qshard.numerics.exact import LIMBS
from qshard.state.layout import bits_of
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.gates.factors import RotationFactors
from qshard.sweeps.workspace import ALL_PASSES, Workspace


class StreamedSweep:
    """One stream pass, bound to a layout."""

    scratch_doubles = LIMBS
    length = 1

    def __init__(self, each: StreamPass, binding: Binding) -> None:
        rotation, layout, adjoint = each.rotation, binding.layout, binding.is_adjoint
        masks = [bits_of(rotation.x, layout), bits_of(rotation.z, layout)]
        self._turn = np.array([*masks, 0, rotation.angle], np.int64)
        conditions = [(bits_of(mask, layout), value) for mask, value in rotation.conditions]
        self._conditions = np.array(conditions, np.int64).reshape(-1, 2)
        self._factors = RotationFactors([rotation], adjoint)
        self._flip = bits_of(each.partner, layout)
        self._tile_bits = len(each.lowest)
        self._adjoint = adjoint

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        assert part == WHOLE
        vectors = [work.psi, work.lam] if self._adjoint and work.lam is not None else [work.psi]
        factors = self._factors.at(work.angles)[0]

        def consume(offset: int, copies: Sequence[Floats]) -> None:
            block = slice(offset, offset + len(copies[0]))
            work.team.run(
                stream_rotation,
                self._turn,
                self._conditions,
                factors,
                vectors[0][block],
                copies[0],
                vectors[-1][block],
                copies[-1],
                len(vectors),
                work.index_at(offset),
                1 << self._tile_bits,
                work.team.scratch(LIMBS).view(np.int64),
                work.angle_sums,
                work.checksum if len(vectors) == 1 else work.copies,
            )

        with unchanged("sines and cosines", factors):
            work.stream(vectors, self._flip, self._tile_bits, consume)
