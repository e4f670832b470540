"""Excursions that send no more than if all shards changed their inner bits together.

Overflow shards keep every move of such a placement. Home groups keep only the outer remaps, and
make a *detour* through one more shuffle to be in the same layout there. See journal/excursions.md.
"""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from qshard.arithmetic.plan import Phase
from qshard.placement.moves import Action, PassRange, Remap, Shuffle
from qshard.placement.passes.row import single_passes
from qshard.placement.walk import PlacedPhase
from qshard.state.layout import Layout, bring_lowest
from qshard.state.ownership import Ownership


def with_detours(
    phase: Phase, together: PlacedPhase, layout: Layout, ownership: Ownership
) -> PlacedPhase:
    """Leave to the overflow shards the inner remaps of a phase that begins in `layout`."""
    home_bits = ownership.of_home_groups.shard_bits
    actions: list[Action] = []
    excursions = {}
    for stretch in _stretches(phase, together.actions, home_bits):
        start = layout
        for action in stretch:
            layout = _layout_after(phase, action, layout)
        if _is_outer(stretch[0], home_bits):
            actions += stretch
        elif at_home := list(_at_home(phase, stretch, start, layout)):
            excursions[len(actions)] = tuple(
                own if isinstance(own, PassRange) else replace(own, scope="overflow")
                for own in stretch
            )
            actions += at_home
    return PlacedPhase(tuple(actions), layout, excursions)


def _is_outer(action: Action, home_bits: int) -> bool:
    return isinstance(action, Remap) and any(high >= home_bits for _, high in action.swaps)


def _stretches(phase: Phase, actions: Sequence[Action], home_bits: int) -> list[list[Action]]:
    """Cut where all shards must be in one layout: at outer remaps, and where states are saved."""
    stretches: list[list[Action]] = [[]]
    for action in actions:
        is_outer = _is_outer(action, home_bits)
        if is_outer or (isinstance(action, PassRange) and action.start in phase.stops):
            stretches.append([])
        stretches[-1].append(action)
        if is_outer or (isinstance(action, PassRange) and action.stop in phase.stops):
            stretches.append([])
    return list(filter(None, stretches))


def _layout_after(phase: Phase, action: Action, layout: Layout) -> Layout:
    if isinstance(action, PassRange):
        *_, last = single_passes(action, phase)
        return phase.passes[last.start].layout_after(last.layout)
    assert isinstance(action, Remap | Shuffle)
    return action.after if isinstance(action, Shuffle) else action.layout_after(layout)


def _at_home(
    phase: Phase, stretch: Sequence[Action], layout: Layout, end: Layout
) -> Iterator[Action]:
    """Go from `layout` to `end`. Where the stretch begins or ends with a pass, so does this."""
    runs = (action for action in stretch if isinstance(action, PassRange))
    passes = [one for run in runs for one in single_passes(run, phase)]
    # A shuffle ends the slices that hide a remap, so the detour is made far from both.
    middle = max(len(passes) // 2, isinstance(stretch[0], PassRange))
    joining = _layouts_towards(phase, passes[middle:], end)
    run = None
    for one in passes:
        stored = phase.passes[one.start]
        own = joining.get(one.start) or bring_lowest(layout, stored.lowest)
        if own != layout:
            yield from [run] if run else []
            yield Shuffle(layout, own, phase.vectors_before(one.start), scope="home")
            run = None
        run = replace(run, stop=one.stop) if run else replace(one, layout=own)
        layout = stored.layout_after(own)
    yield from [run] if run else []
    if layout != end:
        last = stretch[-1]
        assert isinstance(last, Remap | Shuffle)
        yield Shuffle(layout, end, last.vectors, scope="home")


def _layouts_towards(phase: Phase, passes: Sequence[PassRange], end: Layout) -> dict[int, Layout]:
    """Map the last passes to layouts from which they reach `end` without any shuffle."""
    layouts = {}
    for one in reversed(passes):
        stored = phase.passes[one.start]
        options = bring_lowest(end, stored.lowest), one.layout
        if not (fitting := [each for each in options if stored.layout_after(each) == end]):
            break
        layouts[one.start] = end = fitting[0]
    return layouts
