"""The table of factors that the sector's gate kernel reads in one training step."""

from collections.abc import Sequence

import numpy as np

from qshard.arithmetic.gate_passes import RealRotation
from qshard.arithmetic.sector_gates import PhasedRotation
from qshard.arrays import Floats
from qshard.kernels.sector.gates import tables as t
from qshard.numerics.softmath import sincos
from qshard.sweeps.gates.factors import RotationFactors


class PhasedFactors:
    """`RotationFactors`, and beside them each rotation's axis as a complex number."""

    def __init__(self, rotations: Sequence[RealRotation], adjoint: bool, imaginary: int) -> None:
        self._plain = RotationFactors(rotations, adjoint)
        self._is_imaginary = np.array([bool(each.x & imaginary) for each in rotations], bool)
        phased = [
            (place, each.axis)
            for place, each in enumerate(rotations)
            if isinstance(each, PhasedRotation)
        ]
        self._places, self._axes = np.array(phased, np.int64).reshape(-1, 2).T

    def at(self, angles: Floats) -> Floats:
        factors = np.empty((len(self._is_imaginary), t.AXIS_IMAGINARY + 1))
        factors[:, : t.AXIS_REAL] = self._plain.at(angles)
        sines, cosines = np.zeros(len(factors)), np.ones(len(factors))
        if len(self._places):
            sines[self._places], cosines[self._places] = sincos(angles[self._axes])
        # A flip of the imaginary axis stands for the factor -i.
        factors[:, t.AXIS_REAL] = np.where(self._is_imaginary, sines, cosines)
        factors[:, t.AXIS_IMAGINARY] = np.where(self._is_imaginary, -cosines, sines)
        return factors
