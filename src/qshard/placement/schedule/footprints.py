"""What each kind of action touches. A schedule's dependencies follow from this alone."""

from qshard.arithmetic.plan import Phase
from qshard.placement.moves import (
    Action,
    LentRound,
    PassRange,
    Reduce,
    Remap,
    Restore,
    Shuffle,
)
from qshard.placement.schedule.memory import (
    ClassSums,
    Footprint,
    LinkAccess,
    RoundBuffers,
    TaskMemory,
    WholePsi,
    lam,
    psi,
    vectors,
)
from qshard.state.layout import Layout


def footprint_of(action: Action, phase: Phase) -> Footprint:
    """Describe an action of a placement."""
    assert not isinstance(action, LentRound)
    match action:
        case Remap():
            moved = vectors(action.vectors, action.scope)
            return Footprint(moved, (LinkAccess(),), moved, swaps=action.swaps)
        case Shuffle():
            moved = vectors(action.vectors, action.scope)
            return Footprint(moved, (), moved, action.before, action.after)
        case PassRange():
            return _of_passes(action, phase)
    # A kept copy needs no entry. Its values come and go with those of psi.
    writes = (*psi(), WholePsi()) if isinstance(action, Restore) else psi()
    reads = (WholePsi(),) if isinstance(action, Reduce) else ()
    return Footprint(writes, reads, psi(), action.layout, action.layout)


def footprint_of_stage(action: LentRound, pair: int) -> Footprint:
    """Describe a stage of a round that has this pair of buffers.

    If they displace psi, it is lent from lam. An energy alone is lent from psi, and its buffers lie
    in lam, which needs the same order.
    """
    loan, layout = action.run.loan, action.run.layout
    assert loan
    buffers = RoundBuffers(pair, displaces_psi=loan.displaces_psi)
    match action.stage:
        case "open" if loan.displaces_psi:
            return Footprint(lam() + psi(), (), psi(), layout, layout)
        case "open":
            return Footprint(lam(), psi(), psi(), layout, layout)
        case "lend":
            source = lam() if loan.displaces_psi else psi()
            return Footprint((buffers,), source, source, layout)
        case "take back":
            sums: tuple[TaskMemory, ...] = (ClassSums(),) * loan.displaces_psi
            return Footprint((buffers, *lam(), *sums), (), lam(), layout, layout)
    return Footprint((buffers,), (LinkAccess(),))


def _of_passes(run: PassRange, phase: Phase) -> Footprint:
    passes = phase.passes[run.start : run.stop]
    if phase.kind == "operator" and all(own.only_clears_lam for own in passes):
        rounded = (own.index for own in phase.roundings or () if own.vectors)
        if not any(run.start <= index < run.stop for index in rounded):
            return Footprint(lam(run.scope))
    after: Layout = run.layout
    for own in passes:
        after = own.layout_after(after)
    meets = vectors(phase.vectors_before(run.start), run.scope)
    return Footprint(vectors(phase.vectors, run.scope), (), meets, run.layout, after)
