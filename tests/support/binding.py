"""Binds passes for the full vector without a plan or a placement."""

from qshard.state.layout import Shape
from qshard.state.ownership import Ownership
from qshard.sweeps.binding import Binding
from qshard.sweeps.dispatch import bind


def bind_full(passes, layout, shard_bits, adjoint=False):
    """These sweeps treat the imaginary axis as any other, so the shape is taken to be real."""
    shape = Shape(len(layout), True, len(layout) - shard_bits)
    ownership = Ownership(shard_bits, (0, 1 << shape.global_bits))
    return bind(passes, Binding(layout, shape, ownership, adjoint))
