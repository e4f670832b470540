"""Chooses the storage and the split of a problem for a rank count, and so its arithmetic plan."""

import copy
import math
from collections.abc import Sequence
from contextlib import suppress
from functools import cache, cached_property

from msgspec.structs import replace

from qshard.arithmetic.grid import RoundingChoice
from qshard.arithmetic.operations import LoweredCircuit, Operation, Rotation
from qshard.arithmetic.plan import (
    Plan,
    Screening,
)
from qshard.arithmetic.terms import is_real
from qshard.compiler.assembly import plan_for, with_screening, with_whole
from qshard.compiler.closing import lower_problem
from qshard.compiler.halving import CannotHalveError, Halving
from qshard.compiler.halving_costs import even_may_pay, half_may_pay, half_pays
from qshard.compiler.lowering.lower import lower_whole
from qshard.compiler.lowering.starts.loading import with_loaded_start
from qshard.compiler.operators.lent_stops import Lender, lender_for
from qshard.compiler.placed_plan import PlacedPlan, best_of
from qshard.compiler.pool import (
    pool_rotations,
    tapered_pool,
    with_open_pool,
    with_pool,
)
from qshard.compiler.removal import Rules, rules_for
from qshard.compiler.screening import plan_pool, with_level
from qshard.compiler.sector.molecular.even_tour import allows_even_tour
from qshard.compiler.sector.subgroups import padded_size
from qshard.compiler.splits import full_splits, promising_splits
from qshard.compiler.storage import (
    LEAST_GAIN_OF_A_PARITY,
    measured_flips,
    relaxing_shapes,
    sector_shapes,
    worthwhile_sector,
)
from qshard.compiler.tapering.circuits import tapered_circuit
from qshard.compiler.tapering.search import find_tapering
from qshard.errors import InputError, RefusedError
from qshard.model.pauli import check_width
from qshard.model.problem import Problem
from qshard.placement.dealing import most_shards
from qshard.state.layout import MIN_SHARD_QUBITS, Layout, Shape
from qshard.state.sector import Storage
from qshard.state.tapering import Tapering

_MOST_UNCOMPARED_QUBITS = 18
"""Up to here, on one rank, a second plan for the whole vector takes longer than several steps."""
_MOST_COMPARED_QUBITS = 28
"""Beyond this, the whole vector might not fit where the tapered one does."""
_MOST_TINY_WORK = 1 << 22
"""Gates times amplitudes."""
_TERMS_A_GATE = 8


class Planner:
    """Plans one problem for any number of ranks, and lowers its circuit only once.

    `layout` is the user's qubit at each bit at the start. A `gradient` needs two vectors.
    A `hasty` plan is for one rank, and for a problem that `is_tiny`. It takes the circuit as it
    was written, tapers nothing, and has tiles as large as the state, so no more ranks can use it.
    A `strict` plan has no `Drift`, and so is right at any parameters.
    Any `rules` replace those that suit the problem.
    """

    _fixes_storage = False
    """Whether the problem's other states rule out half storage and tapering."""

    def __init__(
        self,
        problem: Problem,
        layout: Sequence[int] | None = None,
        *,
        gradient: bool = True,
        storage: Storage = "full",
        hasty: bool = False,
        strict: bool = False,
        rules: Rules | None = None,
    ) -> None:
        _check(problem, layout)
        is_only_read = storage in ("half", "even") and problem.hamiltonian is None
        storage = "auto" if is_only_read else storage
        self.storage: Storage = "sector" if storage == "even" else storage
        self._must_be_even = storage == "even" and not problem.is_analysed
        self._hasty = hasty
        self._rules = rules or rules_for(problem, strict)
        if hasty:
            self.problem, self._flipped = problem, 0
            self.circuit = lower_whole(problem.circuit, self._rules, searches=False)
        else:
            self.problem, self.circuit, self._flipped = lower_problem(problem, self._rules)
        self._own, self._pool = self.circuit, list[Rotation]()
        if problem.adaptation:
            self._pool = pool_rotations(problem.adaptation.pool)
            self.circuit = with_pool(self._own, self._pool)
        self.vectors = 1 + (gradient and problem.hamiltonian is not None)
        self._layout, self._gradient = layout, gradient
        self._spare_doubles = 0
        self.rounding: RoundingChoice = "none"
        """What a job will choose for its finished plan. Forecasts and lending follow that."""
        self._forget_plans()
        self._real = self.circuit.real and all(map(is_real, problem.operators))

    def _forget_plans(self) -> None:
        self._plan, self._chosen = cache(self._make_plan), dict[tuple[int, int], Plan]()
        self._lent = cache(self._plan_of_circuit)

    def with_operations(self, operations: tuple[Operation, ...]) -> "Planner":
        """Make a planner for the operations of `loaded` in another order, only to compare costs."""
        other = copy.copy(self)
        other.loaded = replace(self.loaded, operations=operations)
        if not self.loaded.start:
            other._own = other.loaded
        other._forget_plans()
        for derived in "_tapering", "halving", "halved":
            vars(other).pop(derived, None)
        return other

    def with_spare(self, doubles: int) -> "Planner":
        """Return one whose plans count on so many more for each rank, and are slower without."""
        other = copy.copy(self)
        other._spare_doubles = doubles
        return other

    @cached_property
    def loaded(self) -> LoweredCircuit:
        """The circuit as the plan of a sector takes it, without the pool."""
        return with_loaded_start(self._own) if self._own.conserved else self._own

    @cached_property
    def halving(self) -> Halving:
        """The circuit as half storage takes it. Raises `CannotHalveError` if there is no way."""
        if self.problem.adaptation:
            raise CannotHalveError("ADAPT-VQE adds gates to it")
        return Halving(self.problem, self._own, self.full_shape(1), self._rules, self._gradient)

    @property
    def may_choose_half(self) -> bool:
        """Whether half storage is the planner's to choose, if a proof should allow it."""
        changes = self.problem.adaptation or self.problem.relaxation
        is_free = self.storage == "auto" and not (self._hasty or self._fixes_storage or changes)
        return is_free and self.vectors == 2 and self._real and bool(self.circuit.conserved)

    @cached_property
    def halved(self) -> "Planner | None":
        """The planner of half storage, if that may be chosen and saves memory."""
        if not self.may_choose_half:
            return None
        other = copy.copy(self)
        other.storage = "half"
        other._forget_plans()
        with suppress(CannotHalveError, RefusedError):
            return (
                other
                if LEAST_GAIN_OF_A_PARITY * other.state_bytes(1) <= self.state_bytes(1)
                else None
            )
        return None

    def state_bytes(self, ranks: int) -> int:
        """Return the least that the vectors can take. It needs no plan."""
        shape = self.shapes(ranks)[0]
        if not shape.is_half:
            return 8 * self.vectors * shape.stored_doubles
        whole_doubles = self.halving.whole_sector.size * (1 if self._real else 2)
        return 8 * max(self.vectors * padded_size(self.halving.sector), whole_doubles)

    def full_shape(self, ranks: int) -> Shape:
        if ranks < 1:
            raise InputError(f"the number of ranks must be at least 1, not {ranks}")
        qubits = max(self.circuit.qubits, MIN_SHARD_QUBITS)
        global_bits = min((ranks - 1).bit_length(), qubits - MIN_SHARD_QUBITS)
        return Shape(qubits, self._real, global_bits, flipped=self._flipped)

    def shapes(self, ranks: int) -> list[Shape]:
        """The splits that could be planned. The first stores the fewest amplitudes."""
        full = self.full_shape(ranks)
        if self.problem.relaxation:
            swept = [*self.loaded.operations, *self._pool]
            return relaxing_shapes(self.problem, self.circuit, swept, full, ranks, self.storage)
        if self.storage == "half":
            return self.halving.shapes(self.loaded, ranks)
        is_asked_for = self.storage == "irrep" and not worthwhile_sector(
            self.problem, self.circuit, full.qubits
        )
        # Without a sector, a transition's matrices need complex mixtures. Real ones show only half.
        needs_mixtures = self.problem.is_transition and self.problem.density_matrices
        if is_asked_for and (tapered := self.tapered_splits(ranks)):
            return [replace(each, real=False) for each in tapered] if needs_mixtures else tapered
        swept = [*self.loaded.operations, *self._pool]
        if sectors := sector_shapes(self.problem, self.circuit, swept, full, ranks, self.storage):
            return sectors
        if needs_mixtures:
            return full_splits(replace(full, real=False), ranks)
        tapered = self.tapered_splits(ranks)
        is_small = ranks == 1 and full.qubits <= _MOST_UNCOMPARED_QUBITS
        if tapered and (is_small or full.qubits > _MOST_COMPARED_QUBITS):
            return tapered
        return [*tapered, *full_splits(full, ranks)]

    def tapered_splits(self, ranks: int) -> list[Shape]:
        """List tapered splits that give work to as many ranks as the whole vector does."""
        if (
            self._hasty
            or self._fixes_storage
            or self.problem.reduced
            or self.storage not in ("auto", "irrep")
        ):
            return []
        full = self.full_shape(ranks)
        tapering = self._tapering[: full.qubits - full.global_bits - MIN_SHARD_QUBITS]
        tapered = replace(full, qubits=full.qubits - len(tapering), tapering=tapering)
        return full_splits(tapered, ranks) if tapering else []

    @cached_property
    def _tapering(self) -> Tapering:
        """Density matrices are measured by tests of qubits, which only parities of Z allow."""
        circuit = with_open_pool(self._own, self._pool)
        return find_tapering(circuit, only_z=bool(self.problem.density_matrices))

    def plan(self, ranks: int) -> Plan:
        """Return the plan whose step is quickest at `PLANNED` and `PLANNED_RATES`."""
        key = ranks, 0 if self.shapes(ranks)[0].sector else self._spare_doubles
        if key not in self._chosen:
            self._chosen[key] = (self._even_plan if self._must_be_even else self._best_plan)(ranks)
        return self._chosen[key]

    def _best_plan(self, ranks: int) -> Plan:
        splits = self._splits_to_plan(self.shapes(ranks), ranks)
        plans = (plan for shape in splits for plan in self._plans_on(shape, ranks))
        best = best_of([PlacedPlan(plan, ranks) for plan in plans])
        is_analysed = self.problem.observables or self.problem.density_matrices
        if is_analysed or not (self.may_choose_half and half_may_pay(best, self._own)):
            return best.plan
        if not self.halved or self.halved.halving.leaving:
            return best.plan
        half = PlacedPlan(self.halved.plan(ranks), ranks)
        return half.plan if half_pays(half, best) else best.plan

    def plan_like(self, split: Shape) -> Plan:
        """Return the plan whose split is nearest to that of another plan."""

        def distance(shape: Shape) -> tuple[int, int]:
            rows = shape.global_row_bits - split.global_row_bits
            return abs(shape.global_bits - split.global_bits), abs(rows)

        ranks = most_shards(split) if split.sector else 1 << split.global_bits
        return self._plan(min(self.shapes(ranks), key=distance))

    def _plans_on(self, shape: Shape, ranks: int) -> list[Plan]:
        """List a split's plans: that of the whole circuit, one with an even tour, or both."""
        if self.may_choose_half and not self.problem.is_analysed and even_may_pay(shape, ranks):
            with suppress(CannotHalveError):
                is_surely_quicker = self.halving.judge_even_tour(shape)
                even = self._plan(replace(shape, is_even=True))
                return [even] if is_surely_quicker else [self._plan(shape), even]
        return [self._lending_plan(shape, ranks)]

    def _even_plan(self, ranks: int) -> Plan:
        """Plan even storage, whatever it costs."""
        try:
            if self.problem.relaxation:
                raise CannotHalveError("its orbitals are optimised")
            if not self.problem.adaptation:
                _ = self.halving.parity
            if not (shapes := list(filter(allows_even_tour, self.shapes(ranks)))):
                raise CannotHalveError("its sector is too small for rotated bases on these ranks")
            shape = self._splits_to_plan(shapes, ranks)[0]
            if not self.problem.adaptation:
                return self._plan(replace(shape, is_even=True))
            if not ((plan := self._plan(shape)).screening and plan.screening.takes_even):
                raise CannotHalveError("its start, pool, batch or Hamiltonian does not suit it")
            return plan
        except CannotHalveError as error:
            raise CannotHalveError(error.reason, "even") from None

    def _splits_to_plan(self, shapes: list[Shape], ranks: int) -> list[Shape]:
        swept = self.halving.body if self.storage == "half" else self.loaded
        flips = measured_flips(self.problem)
        splits = promising_splits(shapes, ranks, swept, flips, self.vectors)
        return splits[:1] if self.storage == "half" else splits  # It is often the third to plan.

    def _lending_plan(self, shape: Shape, ranks: int) -> Plan:
        lender = lender_for(shape, ranks, self._spare_doubles, self.rounding != "none")
        is_more = self.problem.loss or self.problem.space or self.problem.evolution
        return self._lent(shape, lender) if lender and not is_more else self._plan(shape)

    def _make_plan(self, shape: Shape) -> Plan:
        return self._plan_of_circuit(shape, None)

    def _plan_of_circuit(self, shape: Shape, lender: Lender | None) -> Plan:
        if shape.lacks_singles:
            return self._half_plan(shape)
        own = self.loaded if shape.sector else self._own
        problem, circuit = self.problem, replace(own, conserved=self.circuit.conserved)
        pool, negated = self._pool, tuple[int, ...]()
        if shape.tapering:
            pool, negated = tapered_pool(circuit, pool, shape.tapering) if pool else ([], ())
            circuit = tapered_circuit(circuit, shape.tapering)
        layout = self._layout_for(circuit, shape)
        options = self._gradient, self._rules, self._hasty
        plan = plan_for(problem, circuit, shape, layout, *options, lender=lender)
        if not (problem.adaptation and problem.hamiltonian):
            return plan
        bound = math.fsum(abs(problem.hamiltonian.coefficients))
        parameters = len(problem.circuit.parameters)
        screening = Screening((), len(self._pool), circuit.conserved, bound, negated, parameters)
        plan = with_screening(plan, screening, plan_pool(problem.adaptation.pool, pool, shape))
        if not (self._must_be_even or (self.storage == "auto" and even_may_pay(shape))):
            return plan
        pays = even_may_pay(shape, 1 << shape.global_bits)
        return with_level(plan, problem, circuit, self._must_be_even or pays)

    def _half_plan(self, shape: Shape) -> Plan:
        problem, halving, rules = self.problem, self.halving, self._rules
        layout = self._layout_for(halving.body, shape)
        half = plan_for(
            problem, halving.body, shape, layout, self._gradient, rules, halving=halving
        )
        sector = halving.whole_sector if shape.is_half else shape.sector
        shape = replace(shape, real=self._real, sector=sector, is_half=False, is_even=False)
        return with_whole(half, problem, self.loaded, shape, self._layout_for(self.loaded, shape))

    def _layout_for(self, circuit: LoweredCircuit, shape: Shape) -> Layout | None:
        return None if self._layout is None else _start_layout(self._layout, circuit, shape)


def is_tiny(problem: Problem) -> bool:
    """Whether its full vector takes about a millisecond, and so less than any search would."""
    terms = sum(len(each.coefficients) for each in problem.operators)
    work = (len(problem.circuit.gates) + terms // _TERMS_A_GATE + 1) << problem.circuit.qubits
    is_more = problem.bra or problem.adaptation or problem.is_transition or problem.space
    return work <= _MOST_TINY_WORK and not (
        is_more or problem.loss or problem.origin or problem.response
    )


def make_plan(
    problem: Problem,
    ranks: int,
    layout: Sequence[int] | None = None,
    *,
    gradient: bool = True,
    storage: Storage = "full",
) -> Plan:
    return Planner(problem, layout, gradient=gradient, storage=storage).plan(ranks)


def _check(problem: Problem, layout: Sequence[int] | None) -> None:
    qubits = problem.circuit.qubits
    check_width(qubits)
    if layout is not None and sorted(layout) != list(range(qubits)):
        raise InputError(
            f"the layout must name each of the qubits 0 to {qubits - 1} once, "
            f"but it is {','.join(map(str, layout))}"
        )
    for operator in problem.operators:
        width = int((operator.x | operator.z).max(initial=0)).bit_length()
        if width > qubits:
            raise InputError(
                f"the operator acts on qubit {width - 1}, but the circuit has only {qubits} qubits"
            )


def _start_layout(layout: Sequence[int], circuit: LoweredCircuit, shape: Shape) -> Layout:
    unnamed = range(circuit.qubits, shape.axes)
    axes = (circuit.start_axes[qubit] for qubit in layout)
    return (*unnamed, *(axis for axis in axes if axis >= 0))
