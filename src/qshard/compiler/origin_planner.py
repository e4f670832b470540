"""Plans a circuit that acts on a stored vector, and so can assume nothing of its first state."""

from collections.abc import Sequence

from msgspec import UNSET
from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit
from qshard.arithmetic.plan import Plan
from qshard.compiler.any_state import adjoint_on_any_state, forward_on_any_state, without_signs
from qshard.compiler.loss_planner import LossPlanner
from qshard.compiler.lowering.lower import lower_for_any_state
from qshard.compiler.removal import rules_for
from qshard.compiler.repeating import back_to_rest
from qshard.errors import InputError
from qshard.model.loss import LossForm, Origin
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.search import Space, basis_state_circuit
from qshard.state.layout import Shape
from qshard.state.sector import Storage


class OriginPlanner(LossPlanner):
    """Plans a loss for one of the start's basis states, and then gives it the circuit's sweeps.

    Those begin and end in the resting layout, where the start is held as the last target.
    A problem without a Hamiltonian gets only the forward sweep, on one vector.
    """

    def __init__(
        self,
        problem: Problem,
        origin: Origin,
        layout: Sequence[int] | None,
        *,
        gradient: bool,
        storage: Storage,
        strict: bool,
    ) -> None:
        if layout is not None:
            raise InputError("a circuit that starts from a stored state takes no --layout")
        given, form = problem.circuit, problem.loss or LossForm()
        stand_in = basis_state_circuit(given.qubits, origin.span.reference)
        stand_in = replace(stand_in, parameters=given.parameters)
        self._is_trained = problem.hamiltonian is not None
        operator = problem.hamiltonian or PauliSum.from_terms([])
        own = replace(problem, circuit=stand_in, hamiltonian=operator)
        form = replace(form, spans=(*form.spans, origin.span))
        super().__init__(
            own,
            form,
            None,
            gradient=gradient,
            storage=storage,
            strict=strict,
            rules=rules_for(problem, strict),
        )
        self._sweep = replace(lower_for_any_state(given, self._rules), initial=self._own.initial)
        self._also_hold([*self._others, self._sweep])
        self._origin, self.vectors = origin, self.vectors if self._is_trained else 1

    @property
    def _swept(self) -> list[LoweredCircuit]:
        return [*super()._swept, self._sweep]

    def _space(self, shape: Shape, circuit: LoweredCircuit) -> Space:
        return super()._space(shape, self._joint)

    def _make_plan(self, shape: Shape, spare_doubles: int = 0) -> Plan:
        plan, circuit = super()._make_plan(shape), without_signs(self._stored(self._sweep))
        phases = {
            "forward": replace(forward_on_any_state(circuit, shape), basis_state=circuit.initial)
        }
        if self._is_trained:
            (resting,) = plan.phases["basis"].passes
            local = 0 if shape.sector else shape.imaginary_mask  # Multiplying by i needs that.
            basis = replace(
                plan.phases["basis"], passes=(replace(resting, tile=resting.tile | local),)
            )
            phases = plan.phases | {
                "forward": back_to_rest(phases["forward"]),
                "basis": back_to_rest(basis),
            }
        if "backward" in phases:
            phases["backward"] = back_to_rest(adjoint_on_any_state(circuit, shape))
        return replace(
            plan,
            angles=circuit.angles,
            global_phase=circuit.phase + self._origin.phase,
            operation_count=len(circuit.operations),
            phases=phases,
            space=self.space_on(shape),
            loss=plan.loss if self._is_trained else UNSET,
            origin=self._origin,
            combinations=(),
            start=None,
            product=UNSET,
        )
