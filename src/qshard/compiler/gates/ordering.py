"""Where a pass puts its tile's axes when it writes the tile back. Any order costs it the same.

Those that go global soonest go highest. The lower a remap's bits are, the shorter are the runs that
it moves, and the more pages each peer's block lies on.
"""

from msgspec.structs import replace

from qshard.arithmetic.plan import Plan
from qshard.placement.global_sets import choose_global_sets


def ordered_for_remaps(plan: Plan) -> Plan:
    """The plan with `order_after` in the passes of a step, for the rank count at the start."""
    shape, phases = plan.shape, dict(plan.phases)
    names = plan.chains[0]
    step = [each for name in names for each in phases[name].passes]
    needs = [each.needed_axes(shape) for each in step]
    stored = [each.global_axes for each in step]
    start = plan.start_layout and plan.start_layout[shape.shard_bits :]
    tops = needs and choose_global_sets(needs, shape.axes, shape.global_bits, 0, start, stored)
    if not (shape.global_bits and tops):
        return plan
    urgency = [0] * shape.axes
    for name in reversed(names):
        passes = list(phases[name].passes)
        for index, each in reversed(list(enumerate(passes))):
            order = sorted(each.reorderable_axes, key=urgency.__getitem__)
            if order and urgency[order[-1]]:
                passes[index] = replace(each, order_after=tuple(order))
            for axis in tops.pop()[-1]:
                urgency[axis] = len(needs) - len(tops)
        phases[name] = replace(phases[name], passes=tuple(passes))
    return replace(plan, phases=phases)
