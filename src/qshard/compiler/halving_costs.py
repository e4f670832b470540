"""Whether half storage is quicker than a plan that stores the whole circuit's state.

It saves part of the sweeps and pays for density matrices, so it seldom wins by one parity alone.
Planning takes seconds, so an estimate comes first. journal/last-singles.md has the times.
"""

from qshard.arithmetic.operations import LoweredCircuit
from qshard.arithmetic.plan import Plan
from qshard.compiler.parities import circuit_parities
from qshard.compiler.placed_plan import PlacedPlan
from qshard.compiler.sector.density import plan_density
from qshard.compiler.sector.last_singles import split_last_singles
from qshard.compiler.sector.molecular.even_tour import allows_even_tour
from qshard.placement.dealing import split
from qshard.placement.passes.sector_operators import density_counts
from qshard.placement.placement import most_ranks
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.placement.timing import Workload
from qshard.state.layout import Shape

_MOST_SHARE = 0.85
"""Of the other plan's time. A smaller gain is within the forecast's error."""
_LEAST_SHARE_OF_SWEEPS = 0.8
"""What half storage still takes of the other plan's sweeps and exchanges, which skip zeros too."""
_OPERATOR_SHARE = 0.5
"""About what H psi takes on the half, beside its density matrices."""
_TURNING_NS = 800
"""For each of orbitals^5 products that turn the integrals, while 15 of 16 cores wait."""
_FEWEST_STATES = 1 << 21
"""With fewer, turning the integrals takes about as long as a step."""
_FEWEST_EVEN_STATES, _FEWEST_SENT_EVEN_STATES = 1 << 27, 1 << 23
"""With fewer, a step's weights and tables take longer than an even tour saves: on a few ranks, and
on so many that links are likely to decide. journal/even-tour.md has the times."""
_FEWEST_LINKED_RANKS = 8
_MOST_STEP_NS, _MOST_GATE_NS = 2000, 5
"""What a double takes at most, in a step and for each gate. All ranks turn all integrals, so on
many ranks that alone rules half storage out, and the other plan need not be placed."""


def even_may_pay(shape: Shape, ranks: int = _FEWEST_LINKED_RANKS) -> bool:
    """Tell whether the split allows an even tour, and is large enough to repay its fits.

    More ranks never need a larger sector, since they would then send the odd half again.
    """
    fewest = _FEWEST_EVEN_STATES if ranks < _FEWEST_LINKED_RANKS else _FEWEST_SENT_EVEN_STATES
    return shape.stored_doubles >= fewest and allows_even_tour(shape)


def half_may_pay(whole: PlacedPlan, circuit: LoweredCircuit) -> bool:
    """Estimate, in its favour, whether half storage would be quicker than the plan."""
    plan, sector = whole.plan, whole.plan.shape.sector
    if not (sector and sector.has_two_spins and sector.size >= _FEWEST_STATES):
        return False
    slowest_ns = _MOST_STEP_NS + _MOST_GATE_NS * len(circuit.operations)
    if _turning_ns(plan) > _MOST_SHARE * slowest_ns * sector.size / whole.ranks:
        return False
    body, _ = split_last_singles(circuit, sector)
    if not (parities := len(circuit_parities(body, circuit_parities(circuit)))):
        return False
    placement, whole_ns = whole.placement, whole.nanoseconds
    workload = Workload(plan, placement.ownership, PLANNED_RATES)
    operator_ns = workload.nanoseconds_of({"hamiltonian": placement.phases["hamiltonian"]})
    measuring_ns = placement.ownership.most_doubles * sum(
        PLANNED_RATES[kind] * count
        for density_pass in plan_density(plan.qubits // 2, split(plan.shape, 0, 0), 0, True)
        for kind, count in density_counts(density_pass, sector, 2 * sector.order)
    )
    half_ns = _LEAST_SHARE_OF_SWEEPS * (whole_ns - operator_ns)
    half_ns += (1 + _OPERATOR_SHARE) * measuring_ns
    return half_ns / (1 << parities - 1) + _turning_ns(plan) < _MOST_SHARE * whole_ns


def half_pays(half: PlacedPlan, whole: PlacedPlan) -> bool:
    """Tell whether a step of the `half` plan is clearly the quicker, and idles no more ranks."""
    is_quicker = half.nanoseconds + _turning_ns(half.plan) < _MOST_SHARE * whole.nanoseconds
    return is_quicker and most_ranks(half.plan) >= min(whole.ranks, most_ranks(whole.plan))


def _turning_ns(plan: Plan) -> int:
    return _TURNING_NS * (plan.qubits // 2) ** 5
