"""Plans a loss: sweeps that meet in a resting layout, where lam can be made of any vectors."""

from collections.abc import Iterator, Sequence
from itertools import pairwise

from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit, Operation, Rotation
from qshard.arithmetic.plan import Plan, PlannedLoss, target_phase
from qshard.arithmetic.terms import Terms, terms_of
from qshard.compiler.assembly import plan_for
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.lowering.conservation import conserved_sets, spin_up_masks
from qshard.compiler.lowering.lower import lower
from qshard.compiler.lowering.starts.loading import with_loaded_start
from qshard.compiler.planner import Planner
from qshard.compiler.removal import Rules, with_drift
from qshard.compiler.repeating import back_to_rest, with_repeating_operators
from qshard.compiler.search_space import in_sector
from qshard.compiler.sector.leaving import leaving_terms
from qshard.compiler.splits import full_splits
from qshard.compiler.storage import measured_flips, sector_shapes
from qshard.compiler.switching import from_to
from qshard.errors import InputError
from qshard.model.loss import LossForm, StoredSpan
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.search import Space
from qshard.numerics.gf2 import echelon_form, units
from qshard.state.layout import Shape
from qshard.state.sector import Sector, Storage

_STRICT = Rules(strict=True)
"""A target is made only once, so it can do without what holds only at small angles."""


class LossPlanner(Planner):
    """A planner whose storage also holds the targets, and for the variance H psi."""

    _fixes_storage = True

    def __init__(
        self,
        problem: Problem,
        form: LossForm,
        layout: Sequence[int] | None,
        *,
        gradient: bool,
        storage: Storage,
        strict: bool,
        rules: Rules | None = None,
    ) -> None:
        if storage in ("half", "even"):
            raise InputError(
                f"a loss, a metric or an evolution cannot use {storage} storage. Use --storage auto"
            )
        if problem.adaptation or problem.relaxation:
            raise InputError(
                "fidelities, the variance and the natural gradient need a fixed circuit and fixed "
                "orbitals. Grow or relax on the energy first, and then train that run's circuit"
            )
        super().__init__(
            problem, layout, gradient=gradient, storage=storage, strict=strict, rules=rules
        )
        self._form, self.vectors = form, 2 + form.targets
        self._real &= all(each.real for each in form.spans)
        for_targets = self._rules._replace(strict=True).for_any_operator()
        self._also_hold([lower(each, for_targets) for each in form.circuits])

    def _also_hold(self, others: list[LoweredCircuit]) -> None:
        """Choose the storage for these circuits' states too."""
        self._others, self._joint = others, _holding_all(self._own, others, self._form.spans)
        self._real &= all(each.real for each in others)

    def shapes(self, ranks: int) -> list[Shape]:
        full, problem = self.full_shape(ranks), self.problem
        assert problem.hamiltonian is not None
        swept = [operation for circuit in self._swept for operation in circuit.operations]
        for holding in self._ever_wider():
            shapes = sector_shapes(problem, holding, swept, full, ranks, self.storage)
            sector = shapes[0].sector if shapes and self._form.has_variance else None
            if not (sector and self._leaves(terms_of(problem.hamiltonian, full), sector)):
                return shapes or full_splits(full, ranks)
        if self.storage != "auto":
            raise InputError(
                f"{self.storage} storage cannot hold H psi, since the Hamiltonian changes "
                "the number of particles. Use --storage auto"
            )
        return full_splits(full, ranks)

    def _leaves(self, terms: Terms, sector: Sector) -> bool:
        """Whether H leads out of the sector by enough to show."""
        return bool(len(leaving_terms(terms, sector)))

    def space_on(self, shape: Shape) -> Space:
        """Describe all the states that the storage was chosen for."""
        space = self._space(shape, self._joint)
        return in_sector(space, shape.sector) if shape.sector else space

    @property
    def _swept(self) -> list[LoweredCircuit]:
        """The circuits as a sector's plan would sweep them."""
        return [self.loaded, *map(_loaded, self._others)]

    @property
    def _hamiltonian_flips(self) -> list[int]:
        flips: list[int] = measured_flips(replace(self.problem, observables=())).tolist()
        return flips

    def _ever_wider(self) -> Iterator[LoweredCircuit]:
        """Yield stand-ins to choose the storage by, that allow for more and more of H psi."""
        yield (joint := self._joint)
        moves = _flipping(echelon_form(self._hamiltonian_flips))
        yield (joint := replace(joint, operations=(*joint.operations, *moves)))
        counted = sum(joint.conserved)
        for up in spin_up_masks(
            (1 << joint.qubits) - 1
        ):  # As from a determinant, which counts more.
            if all(mask & up in (0, mask) for mask in joint.conserved):
                yield replace(joint, conserved=tuple(filter(None, (counted & up, counted & ~up))))
        yield replace(joint, conserved=(counted,))

    def _make_plan(self, shape: Shape) -> Plan:
        problem, circuit = self.problem, self.loaded if shape.sector else self._own
        assert problem.hamiltonian is not None
        sweeping = replace(problem, hamiltonian=PauliSum.from_terms([]))
        layout = self._layout_for(circuit, shape)
        plan = plan_for(sweeping, self._stored(circuit), shape, layout, self._gradient, self._rules)
        operators = {"hamiltonian": problem.hamiltonian}
        problem = replace(problem, space=self._space(shape, self._own))
        plan = with_repeating_operators(plan, problem, operators, self._rules)
        phases, others = {"basis": replace(plan.phases["basis"], vectors=1)}, []
        for number, given in enumerate(self._form.circuits):
            other = _loaded(self._others[number]) if shape.sector else self._others[number]
            made = plan_for(Problem(given), self._stored(other), shape, None, False, _STRICT)
            phases[target_phase(number)] = back_to_rest(made.phases["forward"])
            others.append(replace(made, phases={}))
        loss = PlannedLoss(tuple(others), self._form.has_variance, self._form.products)
        plan = replace(plan, phases=plan.phases | phases, loss=loss)
        return with_drift(plan, circuit, self._rules, self._gradient)

    def _stored(self, circuit: LoweredCircuit) -> LoweredCircuit:
        return replace(circuit, conserved=self._joint.conserved)

    def _space(self, shape: Shape, circuit: LoweredCircuit) -> Space:
        """Describe the vectors that H meets: a circuit's states, and for the variance H psi."""
        flips = set(map(flipped_qubits, circuit.operations))
        if self._form.has_variance:
            flips |= set(self._hamiltonian_flips)
        kept = (each for each in flips if not (shape.sector and shape.sector.label_of(each)))
        start, basis = self._own.initial, tuple(echelon_form(kept))
        return Space(real=self._real, vectors=self.vectors, reference=start, flips=basis)


def _loaded(circuit: LoweredCircuit) -> LoweredCircuit:
    return with_loaded_start(circuit) if circuit.conserved else circuit


def _holding_all(
    own: LoweredCircuit, others: Sequence[LoweredCircuit], spans: Sequence[StoredSpan]
) -> LoweredCircuit:
    """Make a stand-in that keeps only the counts and parities which all these states share."""
    if not (others or spans):
        return own
    starts = *(each.initial for each in others), *(each.reference for each in spans)
    operations = [*own.operations, *(step for each in others for step in each.operations)]
    operations += (step for start in starts for step, _ in from_to(own.initial, start))
    hops = (hop for span in spans for hop in _within_counts(span, own.qubits))
    conserved = conserved_sets([*operations, *hops], own.qubits)
    operations += (move for span in spans for move in _flipping(span.flips))
    return replace(own, operations=tuple(operations), conserved=conserved)


def _within_counts(span: StoredSpan, qubits: int) -> Iterator[Operation]:
    """Yield rotations that together conserve just what the span does."""
    for mask in span.conserved:
        for one, other in pairwise(units(mask)):
            yield Rotation(one | other, one, ((one | other, 1),), 0)
    yield from _flipping(units(((1 << qubits) - 1) & ~sum(span.conserved)))


def _flipping(flips: Sequence[int]) -> Iterator[Operation]:
    return (Rotation(flip, 0, (), 0) for flip in flips)
