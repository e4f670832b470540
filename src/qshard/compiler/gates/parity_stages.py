"""Cuts a circuit into stages whose shards are named by parities, or by any commuting Pauli strings.

A stage runs the gates that commute with its names, which `name_search` proposes. So a CX never
ends a stage, and a rotation of any width needs one local dimension. The search starts at the
circuit's end, where the names must be qubits. `turned_frame` makes parities of all other names.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import islice
from math import isqrt
from typing import NamedTuple

import numpy as np

from qshard.arrays import Ints
from qshard.compiler.gates.footprints import NEEDS, PAULI_X, PAULI_Z, READS, WEIGHT
from qshard.compiler.gates.framing import FramedCircuit, framed
from qshard.compiler.gates.name_search import Freedom, NameLimits, best_choices
from qshard.compiler.gates.pending import Pending
from qshard.compiler.gates.spreading import spread
from qshard.compiler.gates.stage_costs import sweep_cost
from qshard.compiler.gates.stages import Stage, last_global_masks
from qshard.compiler.gates.subspace_search import FIRST_STRING, spanning_flips, string_table
from qshard.compiler.gates.tile_search import tile_sizes
from qshard.compiler.gates.turned_frame import NamedStage, in_turned_frames
from qshard.kernels.gates.tables import MOST_BLOCK_BITS
from qshard.numerics.gf2 import Basis, dot, union, units
from qshard.state.layout import Shape

_LEAST_SAVING = 0.2
"""In vectors sent by a sweep."""
_LEAST_TURNED_SAVING = 0.08
"""The share of a sweep's cost that other names than parities must save. They cost more passes."""
_FEWEST_TURNED_QUBITS = 20
"""With fewer, a second search takes longer than several steps."""
_GREEDY_ERROR = 1.3
_WIDEST_BEAM = 16
_CHOICES_A_PATH = 8
_STAGES_A_WINDOW, _LONGEST_WINDOW = 3, 1024
"""A search looks at so many times the gates of a stage, up to this limit."""
_SPREAD_PATHS = 2
_Z_BITS = 64
"""A name is packed into one number, with its x above its z."""
_NO_ROWS = np.arange(0)


class _Path(NamedTuple):
    """A candidate in the beam: a linked list of stages, and the gates that are left."""

    rows: Ints
    """The gates of the earliest stage so far."""
    names: list[tuple[int, int]]
    unmoved: int
    """The qubits that end global, and are global in this and all later stages."""
    pending: Pending
    later: "_Path | None"

    @property
    def is_finished(self) -> bool:
        return not (self.pending or any(x for x, _ in self.names))


class _Proposal(NamedTuple):
    """A stage that may precede a path. Its names are not chosen yet, but keep to `limits`."""

    later: _Path | None
    rows: Ints
    limits: NameLimits
    pending: Pending


def quietest_circuit(
    given: FramedCircuit, shape: Shape, initial: int, kept_local: Sequence[int] = (0,)
) -> FramedCircuit:
    """Return the circuit as it is given, or in stages with other names if those send less.

    Their last stage has all qubits of one of the masks `kept_local` local.
    """
    most = sweep_cost(given) - _LEAST_SAVING
    # The lowest bits stay in place during a remap, which may change all global ones.
    staying = max(MOST_BLOCK_BITS, tile_sizes(shape, False, given.operations).lowest_bits)
    if most <= 0 or shape.global_bits + staying > shape.shard_bits:
        return given
    search = _Search(framed([Stage(tuple(given.operations), 0)], shape, initial), shape, kept_local)
    best = search.run(1, turns=False)
    if (worthwhile := (1 - _LEAST_TURNED_SAVING) * min(most, best.cost)) > 1 and search.may_turn:
        turned = search.run(1, turns=True)
        best = turned if turned.cost < worthwhile else best
    width = min(_WIDEST_BEAM, isqrt(_effort(shape) // best.work))
    if width > 1 and best.cost < _GREEDY_ERROR * most + 1:
        best = min(best, search.run(width, best.turns), key=lambda found: found.cost)
    return best.circuit if best.cost < most else given


def _effort(shape: Shape) -> int:
    """Return a greedy search's work times the square of the width: some 5 s from 36 qubits on."""
    return 1 << min(shape.qubits, 36) * 2 // 5 + 5


class _Found(NamedTuple):
    circuit: FramedCircuit
    cost: float
    turns: bool
    work: int
    """The gates that its searches looked at. Those for other names than parities count twice."""


class _Search:
    """A beam search over stages. `circuit` has all its gates in one."""

    def __init__(self, circuit: FramedCircuit, shape: Shape, kept_local: Sequence[int]) -> None:
        self._circuit, self._shape, self._work = circuit, shape, 0
        self._gates = circuit.stages[0].gates
        self._table = string_table(self._gates)
        self._rank = len(spanning_flips(self._table, np.arange(len(self._gates))))
        plain = np.array([gate.is_plain_rotation for gate in self._gates], np.int64)
        axes, local = shape.axes, shape.shard_bits
        self._parities = NameLimits(Freedom.of(axes, True), local, np.ones_like(plain))
        # Of commuting real strings, half may be antisymmetric, and so have no real eigenvalues.
        self._any_names = NameLimits(Freedom.of(axes, False), local - 1, plain)
        self.may_turn = shape.qubits >= _FEWEST_TURNED_QUBITS and 2 * int(plain.sum()) > len(plain)
        self._last = list(self._last_stages(kept_local))

    def run(self, width: int, turns: bool) -> _Found:
        """Search with parities as names, and if it `turns` with any others too."""
        self._work, beam = 1, self._best(self._last, width)
        while not any(path.is_finished for path in beam):
            options = (each for path in beam for each in self._options(path, width, turns))
            beam = self._best(options, width)
        finished = islice((path for path in beam if path.is_finished), _SPREAD_PATHS)
        circuit = spread([*map(self._circuit_of, finished)], self._shape)
        return _Found(circuit, sweep_cost(circuit), turns, self._work)

    def _best(self, options: Iterable[_Proposal], width: int) -> list[_Path]:
        found: dict[bytes, _Path] = {}
        for option in sorted(options, key=self._work_left):
            key = option.pending.front.tobytes()
            if key not in found and (path := self._named(self._completed(option))):
                found[key] = path
                if len(found) == width:
                    break
        return list(found.values())

    def _work_left(self, option: _Proposal) -> tuple[int, int, bool]:
        """Near the circuit's start, what is left to send depends on the span of the gates left."""
        left, span = len(option.pending), self._rank
        turns = option.limits.most_taken < self._shape.shard_bits
        if left < _LONGEST_WINDOW:
            turned = Basis(x for x, _ in option.limits.freedom.names()).vectors if turns else []
            span = min(span, len(spanning_flips(self._table, option.pending.first(left), turned)))
        return span, left, turns

    def _last_stages(self, kept_local: Sequence[int]) -> Iterator[_Proposal]:
        """Hill climbing proposes sets of qubits, from each gate's first Pauli string."""
        shape, count = self._shape, len(self._gates)
        table = np.zeros((count, READS + 1), np.int64)
        table[:, NEEDS] = [union(gate.flips) & ~shape.imaginary_mask for gate in self._gates]
        table[:, WEIGHT] = 1
        table[:, [PAULI_X, PAULI_Z]] = self._table[:, FIRST_STRING : FIRST_STRING + 2]
        for kept in kept_local:
            for mask in last_global_masks(table, shape, kept):
                local = [(x, 0) for x in units((1 << shape.axes) - 1 & ~mask)]
                limits = self._parities._replace(strings=local)
                yield self._completed(_Proposal(None, _NO_ROWS, limits, Pending.all_of(count)))

    def _options(self, later: _Path, width: int, turns: bool) -> Iterator[_Proposal]:
        def empty(kind: NameLimits, strings: list[tuple[int, int]]) -> _Proposal:
            return _Proposal(later, _NO_ROWS, kind._replace(strings=strings), later.pending)

        beam, count = _CHOICES_A_PATH * width, (width + 1) // 2
        yield from self._extended(empty(self._parities, later.names), beam, count)
        if turns and later.pending:
            yield from self._extended(empty(self._any_names, later.names), beam, count)
        if later.unmoved:  # `_named` may refuse all the others.
            moved = later.names + [(x, 0) for x in units(later.unmoved)]
            yield from self._extended(empty(self._parities, moved), _CHOICES_A_PATH)

    def _extended(self, option: _Proposal, beam: int = 1, count: int = 1) -> Iterator[_Proposal]:
        """Yield the best ways to add some of the next gates to the stage."""
        later, earlier_rows, limits, pending = option
        usual = max(self._shape.axes, len(earlier_rows), len(later.rows) if later else 0)
        seen = pending.first(min(_STAGES_A_WINDOW * usual, _LONGEST_WINDOW))
        self._work += (beam > 1) * len(seen) * (1 if limits.freedom.fixed else 2)
        for rows, freedom in best_choices(self._table, seen, limits, beam, count):
            left = limits._replace(freedom=freedom, strings=())
            yield _Proposal(
                later, np.concatenate([earlier_rows, rows]), left, pending.without(rows)
            )

    def _completed(self, option: _Proposal) -> _Proposal:
        """One search sees only a window of the gates, and the stage may hold later ones too."""
        while len((more := next(self._extended(option))).rows) > len(option.rows):
            option = more
        return more

    def _named(self, option: _Proposal) -> _Path | None:
        """Choose the names, first those of the later stage. None if no pass could form them.

        Passes mix only local axes, so a parity of qubits that have never been local is no name.
        """
        later, names = option.later, option.limits.freedom.names()
        if odd := [name for name in names if dot(*name)]:
            x, z = odd[0]
            names = [(a ^ x, b ^ z) if dot(a, b) else (a, b) for a, b in names]
        possible = Basis(map(_packed, names))
        qubits = units(later.unmoved if later else (1 << self._shape.qubits) - 1)
        unmoved = [z for z in qubits if z in possible]
        kept = [each for each in map(_packed, later.names if later else ()) if each in possible]
        chosen = Basis().extend(unmoved + kept + possible.vectors, self._shape.global_bits)
        if len(Basis(each & ~sum(qubits) for each in chosen)) + len(unmoved) < len(chosen):
            return None
        names = [divmod(each, 1 << _Z_BITS) for each in chosen]
        return _Path(option.rows, names, sum(unmoved), option.pending, later)

    def _circuit_of(self, first: _Path) -> FramedCircuit:
        paths = [first]
        while paths[-1].later:
            paths.append(paths[-1].later)
        stages = [
            NamedStage([self._gates[row] for row in path.rows.tolist()], path.names)
            for path in reversed(paths)
        ]
        last = Stage(self._circuit.last.operations, paths[-1].unmoved)
        return in_turned_frames(self._circuit, stages, self._shape.axes)._replace(last=last)


def _packed(name: tuple[int, int]) -> int:
    return name[0] << _Z_BITS | name[1]
