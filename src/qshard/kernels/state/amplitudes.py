"""Reads chosen amplitudes."""

from qshard.arrays import Floats, Ints
from qshard.kernels.state.indices import logical_index
from qshard.numerics.jit import entry


@entry("void(f8[::1], i8, i8[::1], i8, f8, f8, i8[::1], f8[:, ::1])")
def read_amplitudes(
    psi: Floats,
    first_index: int,
    bit_of_axis: Ints,
    imaginary: int,
    cos: float,
    sin: float,
    indices: Ints,
    parts: Floats,
) -> None:
    """Fill the rows of the states that `psi` holds, turned by the global phase.

    The imaginary parts lie `imaginary` further on, which is 0 for a real state.
    """
    for row in range(len(indices)):
        offset = logical_index(indices[row], bit_of_axis) - first_index
        if 0 <= offset < len(psi):
            real, other = psi[offset], psi[offset + imaginary] if imaginary else 0.0
            parts[row, 0] = cos * real - sin * other + 0.0
            parts[row, 1] = sin * real + cos * other + 0.0
