"""Plans the parts of a run that computes spectra. Each has a storage of its own."""

from collections.abc import Sequence

from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.plan import Plan, PlannedResponse, observable_phase
from qshard.compiler.assembly import plan_for
from qshard.compiler.repeating import with_repeating_operators
from qshard.compiler.response_routes import state_rules
from qshard.compiler.space_planner import SpacePlanner
from qshard.errors import InputError
from qshard.model.problem import Problem
from qshard.model.response import ResponsePart
from qshard.model.search import basis_state_circuit
from qshard.model.symmetry import parities_of
from qshard.numerics.gf2 import null_space, units
from qshard.state.layout import Shape
from qshard.state.sector import Storage


class PartPlanner(SpacePlanner):
    """Plans one part. Without H, its first operator stands in for it in the tests of machines."""

    def __init__(self, problem: Problem, part: ResponsePart, layout: Sequence[int] | None) -> None:
        circuit, self._part = problem.circuit, part
        if not part.operators:
            stand_in = basis_state_circuit(circuit.qubits, part.space.reference)
            circuit = replace(stand_in, parameters=circuit.parameters)
        tested = problem.hamiltonian if part.has_hamiltonian else part.operators[0]
        own = Problem(
            circuit, tested, (), problem.density_matrices, space=part.space, response=(part,)
        )
        super().__init__(own, part.space, layout, True, state_rules(problem))

    def _make_plan(self, shape: Shape, spare_doubles: int = 0) -> Plan:
        problem, circuit = self.problem, self.loaded if shape.sector else self._own
        assert problem.hamiltonian is not None
        layout = self._layout_for(circuit, shape)
        reading = Problem(problem.circuit, density_matrices=problem.density_matrices)
        plan = plan_for(reading, circuit, shape, layout, False, self._rules)
        if density := plan.phases.get("density"):  # It is measured between an image and the state.
            between = {"density": replace(density, vectors=2, repeats=True)}
            plan = replace(plan, phases=plan.phases | between, analysis=())
        operators = {"hamiltonian": problem.hamiltonian}
        operators |= {observable_phase(k): each for k, each in enumerate(self._part.operators)}
        parities = parities_of(self._space.labels)
        flips = null_space(units((1 << problem.circuit.qubits) - 1), parities)
        met = replace(self._space, reference=circuit.initial, flips=tuple(flips))
        plan = with_repeating_operators(
            plan, replace(problem, space=met, density_matrices=None), operators, self._rules
        )
        phases = plan.phases | {"basis": replace(plan.phases["basis"], vectors=1)}
        return replace(plan, phases=phases, space=self._space, response=PlannedResponse(()))


def part_planners(
    problem: Problem, layout: Sequence[int] | None, storage: Storage
) -> list[PartPlanner]:
    """Make a planner for each of a problem's parts."""
    if not any(part.space.suits(storage) for part in problem.response):
        raise InputError(f"these spectra do not have {storage} storage. Use --storage auto")
    return [PartPlanner(problem, part, layout) for part in problem.response]


def with_others(first: Plan, *others: Plan) -> Plan:
    """Let the first part's plan carry the others, so that the run is stored with all of them."""
    return replace(first, response=PlannedResponse(tuple(map(codec.encode, others))))
