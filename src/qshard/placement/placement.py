"""Which axes are global during which passes, and who owns which shards.

A placement only moves bytes. It is made again whenever the rank count changes.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate, takewhile

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from qshard.arithmetic.mirror import counterparts, may_keep_states
from qshard.arithmetic.plan import Plan
from qshard.placement.costs import PLANNED, Costs, Rates
from qshard.placement.dealing import (
    finest_split,
    has_room_for,
    most_shards,
    sector_ownerships,
    split,
    weighted_sector_ownerships,
)
from qshard.placement.detours import with_detours
from qshard.placement.excursions import allows_excursions, with_excursions
from qshard.placement.grid_shares import with_shares
from qshard.placement.lending.rounds import least_loan
from qshard.placement.loads import in_turns
from qshard.placement.moves import KeptName, PassRange, Remap, Scope, Shuffle
from qshard.placement.passes.row import single_passes
from qshard.placement.rates import NANOSECONDS
from qshard.placement.sector_walk import SectorWalk
from qshard.placement.timing import Workload
from qshard.placement.traffic import Traffic
from qshard.placement.walk import PlacedPhase, full_walk, local_afterwards
from qshard.state.layout import MIN_SHARD_QUBITS, Layout, mask_of
from qshard.state.ownership import Ownership, even_bounds
from qshard.state.sector_format import SectorFormat

_USUAL_EXTRA_BITS, _MORE_EXTRA_BITS, _MOST_EXTRA_BITS = 3, 5, 7
"""Overflow shards travel far more than others, so a large full vector is cut finely."""
_MOST_GLOBAL_BITS, _FEWEST_CUT_SHARD_BITS, _FEWEST_TURNING_SHARD_BITS = 14, 16, 21
_FEWEST_EXCURSION_DOUBLES = 1 << 18
"""On a smaller rank, the calls that excursions add take longer than the moves that they save."""
_FAIRLY_EVEN = 1.15
_FEWEST_EXCURSION_BITS = 3
_HIDDEN_SHARE_OF_WIRE, _HIDING_SHARE_OF_WORK = 0.25, 0.15
"""What excursions hide, beyond what overlap would hide anyway."""
_MOST_GIVEN_UP = 1.1
_MOST_PADDING = 1.25
"""Of one irrep with global columns, over the split that stores least."""
_MOST_SHARE = 1.4
"""No saving in bytes is worth more memory than this on the fullest rank, beside the mean."""
_EVENNESS_WORTH = 2.0
"""But evenness is given up where it would make a step so many times as long."""


class Placement(Struct, frozen=True):
    """A plan on a number of ranks: the owners of the shards, and every move of data."""

    ownership: Ownership
    start_layout: Layout
    phases: dict[str, PlacedPhase]
    """By the names of the plan's phases."""
    costs: Costs = PLANNED
    """It was chosen by these, and all ranks split and order their exchanges by them."""
    spare_bytes: int = 0
    """The most that a rank holds beyond its need. See `with_spare`."""
    ranks_per_machine: int = 1
    kept: tuple[KeptName, ...] = ()
    """The copies and journals that ranks keep. See `with_kept_states`."""

    def in_a_step(self, plan: Plan) -> dict[str, PlacedPhase]:
        """Return the `phases`, without the Hamiltonian's passes that a step leaves out."""
        if not plan.skips_terms:
            return self.phases
        operator = self.phases["hamiltonian"]
        shorter = replace(operator, actions=operator.actions[plan.before_adjoint])
        return self.phases | {"hamiltonian": shorter}

    @property
    def resting_layout(self) -> Layout:
        """The layout of a finished state, and of a search's vectors between its operators."""
        return self.phases.get("basis", self.phases["forward"]).layout_after


def most_ranks(plan: Plan) -> int:
    """Beyond this many ranks a shard would not hold the plan's widest tile."""
    shape = plan.shape
    if shape.sector:
        return most_shards(finest_split(shape, plan.tiles))
    widest = max(((tile & ~shape.imaginary_mask).bit_count() for tile in plan.tiles), default=0)
    return 1 << (shape.qubits - max(widest, MIN_SHARD_QUBITS))


def place(
    plan: Plan,
    ranks: int,
    *,
    ranks_per_machine: int = 1,
    costs: Costs = PLANNED,
    rates: Rates = NANOSECONDS,
) -> Placement:
    """Find the quickest placement on `ranks` equal ranks, or on as many as the plan can use."""
    candidates = placements(plan, ownerships(plan, ranks), ranks_per_machine, costs)
    if len(candidates) == 1:
        return candidates[0]
    together = ranks_per_machine if ranks_per_machine < ranks else 1
    return candidates[quickest([(plan, placed) for placed in candidates], together, rates)]


def placements(
    plan: Plan, owned: Iterable[Ownership], ranks_per_machine: int = 1, costs: Costs = PLANNED
) -> list[Placement]:
    """List the ways to place the plan with these owners.

    Ranks are taken to fill the machines in order, `ranks_per_machine` on each. If one machine holds
    them all, they are placed as they were planned, and send what `plan` says by default.
    """
    return [
        replace(
            placement,
            costs=costs if ranks_per_machine < ownership.ranks else PLANNED,
            ranks_per_machine=ranks_per_machine,
        )
        for ownership in owned
        for placement in _placements(plan, ownership, ranks_per_machine)
    ]


def place_again(
    plan: Plan, ownership: Ownership, ranks_per_machine: int, costs: Costs
) -> Placement | None:
    """Place the plan with the owners of a saved state, unless those shards are too small for it."""
    stored = ownership.sector
    if ownership.shards > most_ranks(plan) or (
        stored and not has_room_for(plan.shape, plan.tiles, stored)
    ):
        return None
    found = placements(plan, [ownership], ranks_per_machine, costs)
    options = [(plan, placed) for placed in found if placed.ownership.home == ownership.home]
    return options[quickest(options, ranks_per_machine)][1]


def place_whole(whole: Plan, half: Ownership) -> Placement:
    """Place a half plan's `whole` plan, so that each rank has the shards that it has in `half`."""
    assert half.sector
    shape = split(whole.shape, half.sector.global_row_bits, half.sector.global_column_bits)
    stored = replace(SectorFormat.of(shape), prefixes=half.sector.prefixes)
    placement = _place(whole, replace(half, shard_bits=shape.shard_bits, sector=stored), 0)
    assert placement
    return placement


def quickest(
    options: Sequence[tuple[Plan, Placement]],
    ranks_per_machine: int = 1,
    rates: Rates = NANOSECONDS,
) -> int:
    """Return the best option's index. A little time is given up for a larger saving in bytes.

    Most networks are slower than the planned one, and all machines share them.
    """
    owned = [placement.ownership for _, placement in options]
    most = _MOST_PADDING * min(each.stored_doubles for each in owned)
    lean = [k for k, each in enumerate(owned) if not each.sector or each.stored_doubles <= most]
    estimates = {k: _estimate(*options[k], ranks_per_machine, rates) for k in lean}
    slowest = _EVENNESS_WORTH * min(estimates.values())[0]
    even = [k for k in lean if owned[k].fullest_share <= _MOST_SHARE and estimates[k][0] <= slowest]
    estimates = {k: estimates[k] for k in even or lean}
    limit = _MOST_GIVEN_UP * min(nanoseconds for nanoseconds, _ in estimates.values())
    best = min((ns * sent, ns, k) for k, (ns, sent) in estimates.items() if ns <= limit)[2]
    if any(placed.excursions for _, placement in options for placed in placement.phases.values()):
        return min((k for k in estimates if owned[k] == owned[best]), key=estimates.__getitem__)
    return best


def ownerships(plan: Plan, ranks: int) -> list[Ownership]:
    """List those that are worth placing on equal ranks."""
    ranks = min(ranks, most_ranks(plan))
    if plan.shape.sector:
        return sector_ownerships(plan.shape, plan.tiles, ranks)
    *coarser, finest = _full_ownerships(plan, ranks)
    if _extra_bits(plan, ranks) <= _USUAL_EXTRA_BITS:
        return [*coarser, finest]
    planned_bits = plan.shape.global_bits
    even = [own for own in coarser if own.fullest_share <= _FAIRLY_EVEN][:1]
    if any(phase.turns_psi for phase in plan.phases.values()):  # Overflow moves at every pass.
        even = [own for own in even if own.global_bits <= planned_bits + 1]
    return [*(own for own in coarser if own.global_bits <= planned_bits or own in even), finest]


def weighted_ownerships(plan: Plan, weights: Sequence[float], *, by_size: bool) -> list[Ownership]:
    """List ever finer ones that share out the work as `weights` say, or `by_size` the memory."""
    if plan.shape.sector:
        return list(weighted_sector_ownerships(plan.shape, plan.tiles, weights, by_size))
    found, last_load = [], np.inf
    for bits in _full_global_bits(plan, len(weights)):
        counts = np.bincount(in_turns(1 << bits, weights, least=1))
        if (load := (counts / weights).max() / (1 << bits)) < last_load:
            found.append(Ownership(plan.shape.axes - bits, (0, *accumulate(counts.tolist()))))
            last_load = load
    return found


def smallest_turning_shard_bits(axes: int) -> int:
    """Return how far a large full vector in rotated bases may be cut for an uneven rank count."""
    return max(_FEWEST_TURNING_SHARD_BITS, axes - _MOST_GLOBAL_BITS)


def _extra_bits(plan: Plan, ranks: int) -> int:
    """Return how many global bits a full vector may have beyond one shard for each rank."""
    axes, fewest = plan.shape.axes, (ranks - 1).bit_length()
    small = min(min(_MOST_GLOBAL_BITS, axes - _FEWEST_CUT_SHARD_BITS) - fewest, _MORE_EXTRA_BITS)
    large = min(axes - smallest_turning_shard_bits(axes) - fewest, _MOST_EXTRA_BITS)
    return max(_USUAL_EXTRA_BITS, small, large)


def _full_global_bits(plan: Plan, ranks: int) -> range:
    fewest = (ranks - 1).bit_length()
    return range(fewest, min(fewest + _extra_bits(plan, ranks) + 1, most_ranks(plan).bit_length()))


def _full_ownerships(plan: Plan, ranks: int) -> Iterator[Ownership]:
    """Yield them from the fewest shards upwards, each one more even than the last."""
    largest = None
    for global_bits in _full_global_bits(plan, ranks):
        ownership = Ownership(plan.shape.axes - global_bits, even_bounds(1 << global_bits, ranks))
        if largest is None or ownership.most_doubles < largest:
            largest = ownership.most_doubles
            yield ownership


def _placements(plan: Plan, ownership: Ownership, ranks_per_machine: int) -> Iterator[Placement]:
    """Place with no inner bits, with those of a rank's home group, and with a machine's as well.

    Where a large full vector has overflow shards, the last two also get both kinds of excursion.
    """
    rank_bits = (ownership.shards // ownership.ranks).bit_length() - 1
    machine_bits = ranks_per_machine.bit_length() - 1 if ranks_per_machine < ownership.ranks else 0
    has_home = rank_bits and np.diff(ownership.bounds).min() >= 1 << rank_bits
    grouped = replace(ownership, home=1 << rank_bits) if has_home else ownership
    inside = sorted({rank_bits, rank_bits + machine_bits} - {0}) if not ownership.sector else []
    may_travel = inside and _suits_excursions(grouped)
    found = [_place(plan, grouped, bits) for bits in inside]
    leaders: tuple[Scope, ...] = ("overflow", "home") if may_travel else ()
    for leader in leaders:
        found += [_place(plan, grouped, bits, leader) for bits in inside]
    if not may_travel or ownership.global_bits <= plan.shape.global_bits:
        found.insert(0, _place(plan, ownership, 0))
    return filter(None, found)


def _suits_excursions(ownership: Ownership) -> bool:
    has_overflow = ownership.shards > ownership.ranks * ownership.home
    is_large = ownership.most_doubles >= _FEWEST_EXCURSION_DOUBLES
    return has_overflow and is_large and ownership.home >= 1 << _FEWEST_EXCURSION_BITS


def cost(
    plan: Plan, placement: Placement, ranks_per_machine: int = 1, rates: Rates = NANOSECONDS
) -> float:
    """Price a placed plan, in proportion to a step's time."""
    return _estimate(plan, placement, ranks_per_machine, rates)[0]


def _estimate(
    plan: Plan, placement: Placement, ranks_per_machine: int, rates: Rates
) -> tuple[float, float]:
    """Nanoseconds with no overlap, and the doubles sent.

    The busiest rank holds all up, but all share the network.
    """
    plan = plan.on(placement.ownership)
    traffic, busiest, mean = Traffic(placement.ownership, ranks_per_machine), 0.0, 0.0
    seldom = plan.chains[-1] if plan.screening or plan.loss else ()
    every = placement.in_a_step(plan)
    phases = {name: placed for name, placed in every.items() if name not in seldom}
    on_excursions = 0.0
    for name, placed in phases.items():
        for action in placed.counted_actions:
            volumes = traffic.sent(action, plan.phases[name])
            busiest, mean = busiest + float(volumes.max()), mean + float(volumes.mean())
            if isinstance(action, Remap) and action.scope == "overflow":
                on_excursions += float(volumes.max() + volumes.mean()) / 2
    computed = Workload(plan, placement.ownership, rates).nanoseconds_of(phases)
    doubles = placement.ownership.most_doubles
    total = computed + placement.costs.sent_nanoseconds * (busiest + mean) / 2 * doubles
    hidden = _HIDDEN_SHARE_OF_WIRE * placement.costs.sent_nanoseconds * on_excursions * doubles
    total -= min(hidden, _HIDING_SHARE_OF_WORK * computed)
    # Plans are chosen by these, so no last digit may break a tie.
    return float(f"{total:.6g}"), float(f"{mean * doubles:.6g}")


def _guides(
    plan: Plan, phases: dict[str, PlacedPhase], name: str, start: Layout
) -> list[Layout | None]:
    """List for each pass of a phase a layout in which ranks have held the same state before.

    That is the forward sweep's for the adjoint, and the `start` for the end of a sector's tour.
    """
    if name == "hamiltonian" and plan.shape.sector:
        passes = plan.phases[name].passes
        home = (plan.phases["forward"].passes or passes[:1])[-1]
        last_stop = takewhile(lambda own: not home.global_axes & ~own.global_axes, passes[::-1])
        count = sum(1 for own in last_stop if own.transposed == home.transposed)
        return [None] * (len(passes) - count) + [start] * count
    if name != "backward":
        return []
    forward, adjoint = plan.phases["forward"], plan.phases["backward"]
    runs = (action for action in phases["forward"].actions if isinstance(action, PassRange))
    layouts = [one.layout for run in runs for one in single_passes(run, forward)]
    return [
        None
        if own is None or forward.passes[own].transposed != undoing.transposed
        else layouts[own]
        for own, undoing in zip(
            counterparts(forward.passes, adjoint.passes), adjoint.passes, strict=True
        )
    ]


def _place(
    plan: Plan, ownership: Ownership, inner_bits: int, leader: Scope = "all"
) -> Placement | None:
    """The lowest `inner_bits` global bits lie inside a rank or machine, and are cheap to change.

    The layouts are chosen for the `leader`. Unless that is all shards, there are excursions.
    None if the inner bits find no room, or if a phase would end with an axis among them that ranks
    need inside each shard.
    """
    plan, start_layout = plan.on(ownership), plan.start_layout
    phases: dict[str, PlacedPhase] = {}
    chains = list(zip(plan.chains, plan.branch_points, strict=False))
    if plan.rests:
        first = ("basis",) if plan.origin else ("forward", "basis", "hamiltonian")
        chains = [(first, None), *(((name,), "basis") for name in plan.phases if name not in first)]
    for chain, branch_point in chains:
        layout = phases[branch_point].layout_after if branch_point else start_layout
        passes = [each for name in chain for each in plan.phases[name].passes]
        walked = ownership
        if leader == "home" and all(allows_excursions(plan.phases[name]) for name in chain):
            walked = ownership.of_home_groups
        walked_bits = inner_bits - (walked.shard_bits - ownership.shard_bits)
        walk = (
            SectorWalk(plan.shape, ownership.sector, passes, layout)
            if ownership.sector
            else full_walk(plan.shape, walked, walked_bits, passes, layout)
        )
        if walk is None:
            return None
        if not phases:
            start_layout = walk.layout
        for name in chain:
            phase, before = plan.phases[name], walk.layout
            is_guided = leader == "all" and may_keep_states(plan)
            # On a finer split, the start's further global bits may be those that a stop needs.
            is_guided &= name != "hamiltonian" or ownership.global_bits <= plan.shape.global_bits
            placed = walk.through(phase, _guides(plan, phases, name, before) if is_guided else ())
            if mask_of(walk.layout[ownership.shard_bits :]) & local_afterwards(plan, name):
                assert walked is not ownership, f"the phase {name} ends in a useless layout"
                return None
            phases[name] = with_shares(plan, name, placed)
            if phase.lent_stops:  # Its pass takes the shards wherever they are.
                *before_it, run = phases[name].actions
                lending = replace(run, loan=least_loan(phase.lent_stops, ownership))
                phases[name] = replace(phases[name], actions=(*before_it, lending))
                continue
            if walked is not ownership:
                phases[name] = with_excursions(phase, phases[name], plan.shape, ownership)
            elif leader == "overflow" and allows_excursions(phase):
                phases[name] = with_detours(phase, phases[name], before, ownership)
    assert start_layout is not None
    moves = (each for placed in phases.values() for each in placed.actions)
    spread = [each.after for each in moves if isinstance(each, Shuffle) and each.is_spread_after]
    if ownership.sector and spread:
        ownership = replace(ownership, sector=ownership.sector.with_segments_for(spread))
    return Placement(ownership, start_layout, phases)
