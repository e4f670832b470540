"""The leader's part in ADAPT-VQE: when a round ends, and the commit that begins the next."""

import numpy as np
from msgspec.structs import replace

from qshard.rank.requests import Grown, Outcome
from qshard.storage.growth import Growth, Settling
from qshard.storage.history import StoredEvent
from qshard.storage.manifest import RunEntry
from qshard.storage.run import Run
from qshard.units import counted

_LAST_STEPS_SHARE = 0.05
"""A round ends with an iterate that gains less than this share of what the round has gained."""
_STRETCH_STEPS = 25
_NEARLY_TRAINED = 1e-3
"""A gradient's norm, as a share of the Hamiltonian's weight."""


def growth_after(entry: RunEntry, outcome: Outcome) -> Growth | None:
    """What the step with this outcome commits. It depends on nothing but the two."""
    if entry.growth is None or outcome.energy is None:
        return None
    last = entry.manifest.result.energy if entry.manifest else outcome.energy
    return after_step(entry.growth, last, outcome)


def after_step(growth: Growth, last_energy: float, outcome: Outcome) -> Growth:
    """`last_energy` is that of the iterate before this step."""
    energy = outcome.energy
    assert energy is not None
    gain = last_energy - energy
    is_flat = outcome.accepted and 0 <= gain < _LAST_STEPS_SHARE * (growth.energy - energy)
    settling, has_converged = growth.settling, outcome.converged
    if settling:
        settling, is_flat = replace(settling, steps=settling.steps + 1), False
        if outcome.accepted and settling.steps >= _STRETCH_STEPS:
            is_level = (
                outcome.gradient_norm is not None and outcome.gradient_norm < settling.steepest
            )
            has_converged |= is_level and 0 <= settling.energy - energy < settling.least_gain
            settling = replace(settling, energy=energy, steps=0)
    is_due = not growth.is_last and (has_converged or outcome.stalled or is_flat)
    return replace(growth, is_due=is_due, settling=settling, has_converged=has_converged)


def settling_after(grown: Grown, energy: float) -> Settling:
    """For a round whose result has this energy, and whose pool has nothing to give."""
    return Settling(grown.least_gain, _NEARLY_TRAINED * grown.weight, energy)


def commit_growth(grown: Grown, run: Run, events: list[StoredEvent]) -> None:
    before, manifest = run.entry.growth, run.manifest
    assert before and manifest
    growth = replace(before, pool_gradient=grown.pool_gradient, is_due=False, is_last=grown.is_last)
    found = (
        f"The pool has the gradient {grown.pool_gradient:.2e}, and promises {grown.pool_gain:.2e}"
    )
    if manifest.optimizer.stalled:
        found = f"The optimizer stalled in round {before.round}. {found}"
    if grown.optimizer is None or not manifest.result.energy < before.energy:
        reason = "but the last round gained nothing" if grown.optimizer else "which meets a limit"
        if before.has_converged or _keeps_its_old_end(run, grown):
            growth = replace(growth, has_converged=True)
        elif not manifest.optimizer.stalled:
            settling = settling_after(grown, manifest.result.energy)
            run.keep_training(replace(growth, is_last=False, settling=settling), events)
            return
        event = StoredEvent("grown", f"{found}, {reason}. The circuit is complete")
        run.stop_growing(replace(growth, is_last=True), [*events, event])
        return
    growth = replace(
        growth,
        settling=None,
        round=before.round + 1,
        chosen=np.concatenate([before.chosen, grown.generators]),
        step=run.step,
        energy=manifest.result.energy,
    )
    message = (
        f"{found}. Round {growth.round} adds {counted(len(grown.generators), 'angle')}, "
        f"to make {len(grown.optimizer.point):,}{', the most allowed' * grown.is_last}"
    )
    run.grow(growth, grown.plan, grown.optimizer, [*events, StoredEvent("grown", message)])


def _keeps_its_old_end(run: Run, grown: Grown) -> bool:
    assert run.entry.growth and run.manifest
    if run.entry.growth.always_settles:
        return False
    step = run.manifest.result.step
    norms = [each.gradient_norm for each in run.history(step - 1) if each.step == step]
    return any(each is not None and each < _NEARLY_TRAINED * grown.weight for each in norms)
