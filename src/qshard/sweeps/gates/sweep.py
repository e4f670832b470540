"""Binds gate passes to a layout."""

from collections.abc import Sequence
from itertools import groupby

from qshard.planning.circuit.passes import GatePass
from qshard.planning.layout import Layout, Shape
from qshard.sweeps.gates.streamed import StreamedSweep
from qshard.sweeps.gates.tiled import TiledSweep
from qshard.sweeps.workspace import Sweep, Workspace


class _Chain:
    def __init__(self, parts: list[Sweep]) -> None:
        self._parts = parts
        self.scratch_doubles = max((part.scratch_doubles for part in parts), default=0)

    def run(self, work: Workspace) -> None:
        for part in self._parts:
            part.run(work)


def bind_gates(
    passes: Sequence[GatePass], layout: Layout, shape: Shape, shard_bits: int, adjoint: bool
) -> Sweep:
    """The `adjoint` undoes each step on psi and lam, and adds to the angles' sums."""
    parts: list[Sweep] = []
    for streams, run in groupby(passes, lambda each: each.partner != 0):
        if streams:
            parts += [StreamedSweep(each, layout, adjoint) for each in run]
        else:
            parts.append(TiledSweep(list(run), layout, shard_bits, adjoint))
    return _Chain(parts)
