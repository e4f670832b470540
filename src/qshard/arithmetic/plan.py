"""The arithmetic plan: every pass of a step, and with them every rounding.

It is stored with a run before any rank starts, and changes only if the circuit grows.
"""

from typing import Literal

from msgspec import UNSET, Struct, UnsetType, field
from msgspec.structs import replace

from qshard.arithmetic.angle_combinations import Combination
from qshard.arithmetic.drift import Drift
from qshard.arithmetic.gate_passes import DropPass, GatePass
from qshard.arithmetic.grid import PlannedGrid, Rounding
from qshard.arithmetic.integrals import LastSingles
from qshard.arithmetic.lent import LentPass, LentStop
from qshard.arithmetic.operations import Superposition
from qshard.arithmetic.operator_passes import DensityPass, HamiltonianPass
from qshard.arithmetic.product_start import ProductStart
from qshard.arithmetic.rotated_full import VisitPass
from qshard.arithmetic.sector_density import SectorDensityPass
from qshard.arithmetic.sector_gates import SectorSweepPass
from qshard.arithmetic.sector_molecular import LateTermsPass, MolecularPass
from qshard.arithmetic.sector_paulis import SectorPauliPass
from qshard.arithmetic.terms import Terms
from qshard.model.expression import Angle
from qshard.model.loss import Origin
from qshard.model.relaxation import Relaxation
from qshard.model.search import EigenSearch, Space
from qshard.model.starts import Starts
from qshard.state.layout import Layout, Shape
from qshard.state.ownership import Ownership

ARITHMETIC_VERSION = 1
"""Goes up with any change that could alter a bit of what a stored plan computes."""

STEP_PHASES = ("forward", "basis", "singles", "hamiltonian", "backward")
"""`basis` takes the state to the basis in which the Hamiltonian is quickest. Often it is empty.
`singles` measures density matrices: for half storage's last singles, or for orbitals that relax."""
LAST_SINGLES, WHOLE_HAMILTONIAN = "last singles", "whole hamiltonian"
"""With even storage, these phases give a pool the whole circuit's state, and all of H psi."""
_SWEEPS_A_PRODUCT = 5
"""The forward sweeps of a product with the metric, at the natural gradient's usual tolerance."""


class Phase(Struct, frozen=True):
    """The passes of one sweep or one operator, in order."""

    kind: Literal["gates", "operator", "adjoint", "density"] = field(name="kind")
    passes: tuple[
        GatePass
        | DropPass
        | SectorSweepPass
        | HamiltonianPass
        | VisitPass
        | LentPass
        | MolecularPass
        | LateTermsPass
        | DensityPass
        | SectorPauliPass
        | SectorDensityPass,
        ...,
    ] = field(name="passes", default=())
    vectors: int = field(name="vectors", default=1)
    """2 if lam takes part."""
    stops: tuple[int, ...] = field(name="stops", default=())
    """The passes before which a simulation can be saved and resumed. With late terms, the
    Hamiltonian stops before its pass for them, and the adjoint sweep after its own."""
    constant: float = field(name="constant", default=0.0)
    """An operator's identity term, which its passes leave out."""
    spin_order: Literal["interleaved", "blocked"] = field(name="spin_order", default="interleaved")
    """For density matrices."""
    basis_state: int = field(name="basis_state", default=0)
    """Where the forward sweep starts, or the adjoint sweep ends, as a mask of axes."""
    leaving: Terms | None = field(name="leaving", default=None)
    """The terms that take a state out of the sector, or change its parities, for the variance."""
    finer: tuple[SectorDensityPass, ...] | UnsetType = field(name="finer", default=UNSET)
    """Passes with the same results, for a placement with more global rows than the plan has."""
    repeats: bool | UnsetType = field(name="repeats", default=UNSET)
    """Whether an operator adds to what lam holds, and ends in the layout that it starts from."""
    roundings: tuple[Rounding, ...] | UnsetType = field(name="roundings", default=UNSET)
    """With a grid, in the order of its passes."""

    def vectors_before(self, index: int) -> int:
        """How many vectors hold data. An operator's first pass that applies terms creates lam."""
        is_first = not self.repeats and (index == 0 or not self.passes[index - 1].uses_lam)
        return 1 if self.kind == "operator" and is_first else self.vectors

    @property
    def turns_psi(self) -> bool:
        return any(member.turns_psi for member in self.passes)

    @property
    def lent_stops(self) -> tuple[LentStop, ...]:
        """Return the stops to which an operator lends psi, in what is then its only pass."""
        return self.passes[0].lent_stops if self.passes else ()

    @property
    def streamed_vectors(self) -> int:
        return self.vectors if self.kind == "adjoint" else 1


class Screening(Struct, frozen=True, omit_defaults=True):
    """How the plan of a circuit that grows measures its pool's gradient."""

    phases: tuple[str, ...] = field(name="phases")
    """They can follow "hamiltonian" instead of "backward", or with even storage "forward". The last
    one measures."""
    gates: int = field(name="gates")
    """Of the pool. If the last phase is an adjoint sweep, its angles are their numbers."""
    conserved: tuple[int, ...] = field(name="charges")
    """The sets of qubits whose number of ones the circuit and the pool conserve."""
    hamiltonian_bound: float = field(name="hamiltonian_bound")
    """At least the length of H psi."""
    negated: tuple[int, ...] = field(name="negated", default=())
    """The gates whose rotations turn the other way on the qubits that tapering leaves."""
    parameters: int = field(name="parameters", default=0)
    """How many the circuit had when its storage was chosen. Up to them it is lowered as one."""
    level: int = field(name="level", default=0)
    """If not 0, rounds prefer doubles that keep these qubits' parity, and put singles last."""
    takes_even: bool = field(name="takes_even", default=False)
    """Whether each round's plan has even storage, if its circuit allows that."""
    rounds: bool = field(name="rounds", default=False)
    """Whether each round's plan gets a grid."""


class PlannedLoss(Struct, frozen=True):
    """What a plan has for a loss that is more than the energy."""

    circuits: tuple["Plan", ...] = field(name="circuits")
    """The angles and starts of the targets' circuits. Their passes are the `target_phase`s."""
    has_variance: bool = field(name="has_variance")
    products: int = field(name="products")
    """The most products with the metric that a step takes. Only forecasts read it."""


class PlannedEvolution(Struct, frozen=True):
    """What a plan has for an evolution in time."""

    lowest: float = field(name="lowest")
    highest: float = field(name="highest")
    """Proven bounds on the Hamiltonian's spectrum, without its constant."""
    is_imaginary: bool = field(name="is_imaginary")
    step: "Plan | None" = field(name="step")
    """The angles and the phase of a given circuit, whose passes are the phase `STEP`."""
    is_unbiased: bool = field(name="is_unbiased", default=False)
    """Whether it takes exact coefficients and phases, and normalises. Format 7's plans do not."""

    @property
    def centre(self) -> float:
        return (self.lowest + self.highest) / 2

    @property
    def half_width(self) -> float:
        return (self.highest - self.lowest) / 2


class PlannedResponse(Struct, frozen=True):
    """What marks the plan of one part of a run of spectra."""

    others: tuple[bytes, ...] = field(name="others")
    """In the first part's plan, those of the other parts, encoded."""


STEP = "step"


def observable_phase(number: int) -> str:
    return f"observable {number}"


def target_phase(number: int) -> str:
    return f"target {number}"


class Plan(Struct, frozen=True):
    """The phases of a problem, and the angles that their rotations read."""

    arithmetic_version: int = field(name="arithmetic_version")
    shape: Shape = field(name="shape")
    qubits: int = field(name="qubits")
    """The user's. `shape` may have idle ones above them, or leave tapered ones out."""
    parameter_count: int = field(name="parameter_count")
    angles: tuple[Angle, ...] = field(name="angles")
    global_phase: Angle = field(name="global_phase")
    """The passes leave it out, so that a real circuit with a phase still has a real state."""
    operation_count: int = field(name="operation_count")
    start_layout: Layout | None = field(name="start_layout")
    """None leaves the choice to the placement."""
    phases: dict[str, Phase] = field(name="phases")
    analysis: tuple[str, ...] = field(name="analysis", default=())
    """Phases that can follow "forward" instead of the rest of a step."""
    cleanup: float = field(name="cleanup", default=0.0)
    """The total weight of the rounding residue that was taken out of the Hamiltonian."""
    screening: Screening | None = field(name="screening", default=None)
    combinations: tuple[Combination, ...] = field(name="combinations", default=())
    """Further angles, numbered on from `angles`."""
    planner_version: int = field(name="planner_version", default=1)
    """The planner that made it. Only that planner may plan the next round of a growing circuit."""
    rounding: float = field(name="rounding", default=0.0)
    """A bound on the change of the state by the rounding errors taken out of the circuit."""
    start: Superposition | None = field(name="start", default=None)
    """If the forward sweep starts, and the adjoint sweep ends, at more than their basis state."""
    drift: Drift | None = field(name="drift", default=None)
    """If what was removed is harmless only while some angles, or their slopes, are small."""
    strict: bool = field(name="strict", default=False)
    """Whether the circuit was lowered so as to have no drift."""
    last_singles: LastSingles | None = field(name="last_singles", default=None)
    """With half storage. The weights in the Hamiltonian's passes then only mark their places."""
    whole: "Plan | None" = field(name="whole", default=None)
    """With half storage, the plan by which the whole circuit's state is made, to be read or saved.
    Its one vector takes the place of this plan's, on the same split."""
    starts: Starts | UnsetType = field(name="starts", default=UNSET)
    """The problem's. An evaluation runs the phases once for each, and takes the mean."""
    relaxation: Relaxation | UnsetType = field(name="relaxation", default=UNSET)
    """If each step moves the orbitals. The Hamiltonian's weights then only mark their places."""
    space: Space | UnsetType = field(name="space", default=UNSET)
    search: EigenSearch | UnsetType = field(name="search", default=UNSET)
    """The problem's. A search's operators are the phases "hamiltonian", "penalty" and "spin"."""
    product: ProductStart | UnsetType = field(name="product", default=UNSET)
    """If the forward sweep starts, and the adjoint sweep ends, after the gates that make this."""
    doubles_own_terms: bool | UnsetType = field(name="doubles_own_terms", default=UNSET)
    """Whether the Hamiltonian's passes before its stop take one spin's own terms twice, and leave
    out the other's. That gives the circuit's energy and gradient. The rest completes H psi."""
    loss: PlannedLoss | UnsetType = field(name="loss", default=UNSET)
    """If lam is not simply H psi. H then repeats, and vectors hold data during forward sweeps."""
    evolution: PlannedEvolution | UnsetType = field(name="evolution", default=UNSET)
    """Its observables repeat too."""
    grid: PlannedGrid | UnsetType = field(name="grid", default=UNSET)
    """If its phases round psi and lam before they send them."""
    response: PlannedResponse | UnsetType = field(name="response", default=UNSET)
    """So do the operators that make its images, which are the `observable_phase`s."""
    origin: Origin | UnsetType = field(name="origin", default=UNSET)
    """With a loss, the last vector holds it, and both sweeps repeat."""

    @property
    def other_circuits(self) -> tuple["Plan", ...]:
        """The plans of a loss's targets, or of an evolution's step."""
        if self.evolution and self.evolution.step:
            return (self.evolution.step,)
        return self.loss.circuits if self.loss else ()

    @property
    def rests(self) -> bool:
        """Whether its operators repeat, and all phases after "basis" start from one layout."""
        return "hamiltonian" in self.phases and bool(self.phases["hamiltonian"].repeats)

    def start_of(self, phase: str) -> Superposition | None:
        """Return the `start` of the circuit that a phase sweeps."""
        circuits = self.loss.circuits if self.loss else ()
        starts = {target_phase(number): each.start for number, each in enumerate(circuits)}
        return starts.get(phase, self.start)

    @property
    def products(self) -> dict[str, ProductStart]:
        """The `product` of each circuit that has one, by the phase that sweeps it."""
        circuits = enumerate(self.loss.circuits if self.loss else ())
        plans = {"forward": self} | {target_phase(number): own for number, own in circuits}
        return {phase: own.product for phase, own in plans.items() if own.product}

    is_mirrored: bool | UnsetType = field(name="mirrored", default=UNSET)
    """Whether a full vector's forward sweep is the adjoint's passes in reverse."""

    @property
    def chains(self) -> tuple[tuple[str, ...], ...]:
        """The orders in which phases run. The others branch off the first, at `branch_points`."""
        step = tuple(name for name in STEP_PHASES if name in self.phases)
        if self.rests:
            return step, (), tuple(name for name in self.phases if name not in step)
        return step, self.analysis, *([self.screening.phases] if self.screening else [])

    def runs_of(self, phase: str) -> int:
        """Count how often one state's step runs a phase. With the metric, that is the most."""
        if self.evolution or self.response:  # Its step, for a forecast, is one application of H.
            return int(phase == "hamiltonian")
        if not (self.loss and "backward" in self.phases):
            return 1
        sweeps = {"hamiltonian": 0, "backward": 1}.get(phase, _SWEEPS_A_PRODUCT)
        return 1 + (self.loss.has_variance and phase != "backward") + self.loss.products * sweeps

    @property
    def lends_psi(self) -> bool:
        return any(phase.lent_stops for phase in self.phases.values())

    @property
    def branch_points(self) -> tuple[str | None, ...]:
        """The phase that each of the `chains` follows."""
        return None, "forward", "forward" if self.shape.is_even else "hamiltonian"

    @property
    def has_late_terms(self) -> bool:
        """Whether the adjoint sweep applies the terms of the Hamiltonian's last pass."""
        return "backward" in self.phases and bool(self.phases["backward"].stops)

    @property
    def first_with_whole_lam(self) -> int:
        """The first of the adjoint's passes that come after any late terms."""
        return self.phases["backward"].stops[0] if self.has_late_terms else 0

    @property
    def skips_terms(self) -> bool:
        """Whether a step leaves out the Hamiltonian's passes after its stop."""
        return self.has_late_terms or bool(self.doubles_own_terms)

    @property
    def before_adjoint(self) -> slice:
        """The actions of the Hamiltonian's phase that are to run if the adjoint sweep follows."""
        assert self.phases["hamiltonian"].stops or not self.skips_terms
        return slice(-1 if self.skips_terms else None)

    @property
    def state_count(self) -> int:
        """How many times a step runs its phases."""
        return len(self.starts or ()) or 1

    @property
    def tiles(self) -> set[int]:
        """The axes that each pass needs local. A transposed pass counts as its mirror image."""
        sector = self.shape.sector
        own = {
            sector.mirrored(each.tile) if sector and each.transposed else each.tile
            for phase in self.phases.values()
            for each in phase.finer or phase.passes
        }
        return own | self.whole.tiles if self.whole else own

    def on(self, ownership: Ownership) -> "Plan":
        """Return the plan with the passes that run on these shards."""
        stored = ownership.sector
        if not stored or stored.global_row_bits <= self.shape.global_row_bits:
            return self
        finer = {
            name: replace(phase, passes=phase.finer)
            for name, phase in self.phases.items()
            if phase.finer
        }
        return replace(self, phases=self.phases | finer) if finer else self

    @property
    def vectors(self) -> int:
        if self.space:
            return self.space.vectors
        return max(phase.vectors for phase in self.phases.values())
