"""Tells a sweep's passes what the gates can have reached, so that its remaps send only that.

Forwards the rest is zero anyway. In the adjoint a `DropPass` makes it so.
"""

from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise

from msgspec.structs import replace

from qshard.arithmetic.gate_passes import DropPass, GatePass, flips_of
from qshard.arithmetic.reach import reached_by
from qshard.compiler.gates.coordinates import spans_ahead
from qshard.compiler.gates.framing import FramedCircuit
from qshard.compiler.gates.tile_search import ScheduledTile
from qshard.numerics.gf2 import Basis, restrict, union, units
from qshard.state.layout import Parities, Shape


class Reach:
    """For passes that are listed from the circuit's end. Place k lies before pass k in that list.

    `stages` has each stage's tiles, and `memories` the vectors that the axes hold at each place.
    """

    def __init__(
        self,
        circuit: FramedCircuit,
        stages: Sequence[Sequence[ScheduledTile]],
        memories: Sequence[Basis],
        shape: Shape,
    ) -> None:
        self._circuit, self._memories, self._shape = circuit, memories, shape
        self._tiles = [each for stage in stages for each in stage]
        self._bounds = list(pairwise(accumulate(map(len, stages), initial=0)))
        self._spans = spans_ahead([[], *(flips_of(each.gates) for each in self._tiles)])
        """At each place, of the flips between it and the circuit's start."""

    def forward(self, passes: Sequence[GatePass]) -> Iterator[GatePass]:
        for place, each in enumerate(self._with_global_axes(passes), 1):
            yield replace(each, reached=self._conditions(self._spans[place], place))

    def adjoint(self, passes: Sequence[GatePass]) -> Iterator[GatePass | DropPass]:
        """With a drop before each remap, if the span of the gates left has shrunk."""
        held, starts = units((1 << self._shape.axes) - 1), {start for start, _ in self._bounds[1:]}
        rank, global_axes = len(held), 0
        for place, each in enumerate(self._with_global_axes(passes)):
            reached, span = self._conditions(held, place), self._spans[place]
            if place in starts and place and len(span) < rank:
                kept = self._conditions(span, place)
                yield DropPass(tile=0, global_axes=global_axes, reached=reached, kept=kept)
                held, rank, reached = span, len(span), kept
            yield replace(each, reached=reached)
            if each.live and len(span) < len(held):
                # What lam has in a skipped tile stays put, while the axes change their meaning.
                held = Basis(held + self._tiles[place].tile).vectors
            global_axes = each.global_axes

    def _with_global_axes(self, passes: Sequence[GatePass]) -> Iterator[GatePass]:
        """Left to itself, a placement would make the axes global that no gate has flipped.

        Those may be qubits that are not reached yet, or parities that the circuit conserves.
        """
        mask = self._circuit.last.global_mask
        for number, (start, stop) in enumerate(self._bounds):
            if number:
                idle = ~union(each.tile for each in passes[start:stop])
                mask = self._most_reached(idle, mask, stop)
            rank = len(Basis([*self._spans[stop], self._shape.imaginary_mask]))
            stored = mask if rank < self._shape.axes and len(self._bounds) > 1 else 0
            yield from (replace(each, global_axes=stored) for each in passes[start:stop])

    def _most_reached(self, allowed: int, preferred: int, place: int) -> int:
        """Global axes that take as many different values as they can."""
        allowed &= (1 << self._shape.qubits) - 1
        axes = units(allowed & preferred) + units(allowed & ~preferred)[::-1]
        flips, named = [*map(self._memories[place].coordinates, self._spans[place])], Basis()
        varying = [axis for axis in axes if named.add(restrict(axis, flips))]
        return sum([*dict.fromkeys(varying + axes)][: self._shape.global_bits])

    def _conditions(self, span: Sequence[int], place: int) -> Parities:
        if len(span) == self._shape.axes:
            return ()
        coordinates = self._memories[place].coordinates
        return reached_by(map(coordinates, span), coordinates(self._circuit.start), self._shape)
