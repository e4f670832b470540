"""Plans a problem whose storage is given: a search for eigenstates, or the analysis of one."""

from collections.abc import Sequence

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from qshard.arithmetic.plan import Plan
from qshard.compiler.assembly import plan_for
from qshard.compiler.evolution_planner import EvolutionPlanner
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.loss_planner import LossPlanner
from qshard.compiler.origin_planner import OriginPlanner
from qshard.compiler.planner import Planner
from qshard.compiler.removal import Rules
from qshard.compiler.repeating import with_repeating_operators
from qshard.compiler.splits import full_splits
from qshard.compiler.storage import fewest_local_qubits, splits_of
from qshard.errors import InputError
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.search import EigenSearch, Space
from qshard.state.layout import Shape
from qshard.state.sector import Sector, Storage


def planner_for(
    problem: Problem,
    layout: Sequence[int] | None,
    *,
    gradient: bool,
    storage: Storage,
    strict: bool = False,
) -> Planner:
    """Make the planner that suits a problem."""
    if origin := problem.origin:
        return OriginPlanner(
            problem, origin, layout, gradient=gradient, storage=storage, strict=strict
        )
    if problem.evolution:
        return EvolutionPlanner(problem, problem.evolution, layout, storage, strict)
    if form := problem.loss:
        return LossPlanner(problem, form, layout, gradient=gradient, storage=storage, strict=strict)
    if problem.space:
        if not problem.space.suits(storage):
            raise InputError(f"these eigenstates do not have {storage} storage. Use --storage auto")
        return SpacePlanner(problem, problem.space, layout, strict)
    return Planner(problem, layout, gradient=gradient, storage=storage, strict=strict)


class SpacePlanner(Planner):
    """A planner that only splits the problem's own space among the ranks."""

    _fixes_storage = True

    def __init__(
        self,
        problem: Problem,
        space: Space,
        layout: Sequence[int] | None,
        strict: bool,
        rules: Rules | None = None,
    ) -> None:
        if space.real:
            problem = replace(problem, observables=tuple(map(_real_part, problem.observables)))
        super().__init__(
            problem, layout, gradient=False, storage="auto", strict=strict, rules=rules
        )
        self._space, self._real, self.vectors = space, space.real, space.vectors

    def shapes(self, ranks: int) -> list[Shape]:
        full, space = self.full_shape(ranks), self._space
        if not space.counts:
            return full_splits(full, ranks)
        columns = ((1 << full.qubits) - 1) & ~space.row_axes
        sector = Sector(space.row_axes, columns, space.counts, space.labels, space.irrep)
        tiles = set(map(flipped_qubits, self.loaded.operations))
        fewest = fewest_local_qubits(self.problem)
        return splits_of(replace(full, sector=sector), tiles, fewest, ranks)

    def _make_plan(self, shape: Shape) -> Plan:
        problem, circuit = self.problem, self.loaded if shape.sector else self._own
        reading = replace(problem, hamiltonian=None, orbital_space=None)
        layout = self._layout_for(circuit, shape)
        plan = plan_for(reading, circuit, shape, layout, False, self._rules)
        plan = replace(plan, space=self._space, relaxation=problem.relaxation or UNSET)
        return self._with_search(plan, problem.search) if problem.search else plan

    def _with_search(self, plan: Plan, search: EigenSearch) -> Plan:
        operators = {
            "hamiltonian": self.problem.hamiltonian,
            "penalty": search.penalty,
            "spin": search.spin_squared,
        }
        given = {name: operator for name, operator in operators.items() if operator is not None}
        plan = with_repeating_operators(plan, self.problem, given, self._rules)
        return replace(plan, search=replace(search, penalty=None, spin_squared=None))


def _real_part(operator: PauliSum) -> PauliSum:
    """Leave out the terms whose mean is zero in any real state."""
    kept = np.bitwise_count(operator.x & operator.z) % 2 == 0
    return PauliSum(
        operator.constant, operator.x[kept], operator.z[kept], operator.coefficients[kept]
    )
