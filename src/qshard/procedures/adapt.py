"""ADAPT-VQE: rounds of training, between which the circuit grows."""

from typing import TypeVar

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from qshard import codec
from qshard.arrays import Floats
from qshard.procedures.procedure import Actions, Ask, Commit, JointAnswer, Read
from qshard.procedures.training import Training
from qshard.rank.requests import Grow, Grown, Outcome
from qshard.state.ownership import even_bounds
from qshard.storage.advance import Advance
from qshard.storage.growth import Growth, Settling
from qshard.storage.history import StoredEvent
from qshard.storage.manifest import Manifest, Point, SavedState
from qshard.units import counted

HasParams = TypeVar("HasParams", Manifest, Point, SavedState)

_LAST_STEPS_SHARE = 0.05
"""A round ends with an iterate that gains less than this share of what the round has gained."""
_STRETCH_STEPS = 25
_NEARLY_TRAINED = 1e-3
"""A gradient's norm, as a share of the Hamiltonian's weight."""
_EXACT_PERIOD = 50
"""A round with a multiple of this among its steps ends with the exact gradient of the pool."""


class _ParameterCount(Struct, frozen=True):
    """All that the leader reads of the last round's plan."""

    parameter_count: int = field(name="parameter_count")


class Adapt(Training):
    """A training with a pool. Its milestone is 0 while a growth is due, and then 1."""

    makes_plans = True

    @property
    def will_plan_again(self) -> bool:
        return super().will_plan_again and not self._is_circuit_final

    @property
    def proof_plan(self) -> str:
        """The plan that gives the last digest.

        Until a round's first commit, only the plan before it does.
        """
        last, growth = self.entry.manifest, self._growth
        has_just_grown = growth.step == self.step != self.replanned_at
        if has_just_grown and last and last.plan == growth.previous_plan:
            return last.plan
        return super().proof_plan

    def proof(self, plan: bytes) -> Ask | None:
        ask, last = super().proof(plan), self.entry.manifest
        if ask and last and self.proof_plan != self.entry.spec.plan:
            parameters = codec.decode(plan, _ParameterCount).parameter_count
            return self._repetition(last, parameters, last.step - 1)
        return ask

    def commit_of(self, params: Floats, answer: JointAnswer) -> Commit:
        commit, last = super().commit_of(params, answer), self.entry.manifest
        assert answer.outcome.energy is not None
        last_energy = last.result.energy if last else answer.outcome.energy
        growth = after_step(self._growth, last_energy, answer.outcome)
        advance = replace(commit.advance, growth=growth, milestone=int(not growth.is_due))
        return Commit(advance, True, () if growth.is_due else commit.following)

    @property
    def _growth(self) -> Growth:
        assert self.entry.growth
        return self.entry.growth

    @property
    def _is_circuit_final(self) -> bool:
        return self._growth.is_last

    @property
    def _plan_step(self) -> int:
        return max(self.replanned_at, self._growth.step)

    @property
    def _may_estimate(self) -> bool:
        growth = self._growth
        is_exact_due = growth.step // _EXACT_PERIOD < self.step // _EXACT_PERIOD
        return growth.layers is not None and not (growth.settling or is_exact_due)

    def _advance(self) -> Actions:
        return self._end_round() if self._growth.is_due else super()._advance()

    def _end_round(self) -> Actions:
        """Screen the pool. Then grow the circuit, train it further, or end the run."""
        spec, last, before = self.entry.spec, self.entry.manifest, self._growth
        assert last and spec.optimizer
        result, stalled = last.result, last.optimizer.stalled
        self._ranks_hold_optimizer = False  # A step that was sent ahead may have moved it on.
        problem, _ = yield from self._read_problem()
        request = Grow(result.params, problem, before.chosen, spec.optimizer, last.optimizer)
        request = replace(request, layers=before.layers, last_gain=before.energy - result.energy)
        had_rough_slopes = before.has_inserted or before.pool_gradient_estimate is not None
        may_grow = result.energy < before.energy or had_rough_slopes
        # An estimate can choose a round, but only the exact gradient can complete the circuit.
        for may_estimate in self._may_estimate, False:
            request = replace(request, may_estimate=may_estimate, orbitals=last.orbitals)
            answer: JointAnswer = yield self._again(request, result.step, result.digest)
            assert answer.outcome.grown
            grown = answer.outcome.grown
            will_grow = grown.optimizer is not None and may_grow
            completes = grown.is_last if will_grow else before.has_converged or stalled
            if not (grown.is_estimated and completes):
                break
        gradient, steepest = grown.pool_gradient, _NEARLY_TRAINED * grown.weight
        growth = replace(
            before,
            pool_gradient=before.pool_gradient if grown.is_estimated else gradient,
            pool_gradient_estimate=gradient if grown.is_estimated else None,
            is_due=False,
            is_last=grown.is_last,
        )
        what = "estimated gradient" if grown.is_estimated else "gradient"
        found = f"The pool has the {what} {gradient:.2e}, and promises {grown.pool_gain:.2e}"
        if _leaves_start(grown):
            found += ". That may be a saddle or a maximum, so the new angles start beside 0"
        if stalled:
            found = f"The optimizer stalled in round {before.round}. {found}"
        if will_grow:
            yield Commit(self._next_round(growth, grown, found))
            return
        has_converged = before.has_converged
        if not (has_converged or before.always_settles):
            steps = yield Read(lambda run: run.history(result.step - 1))
            norms = [row.gradient_norm for row in steps if row.step == result.step]
            has_converged = any(norm is not None and norm < steepest for norm in norms)
        if has_converged or stalled:
            reason = (
                "but the last round gained nothing" if grown.optimizer else "which meets a limit"
            )
            event = StoredEvent("grown", f"{found}, {reason}. The circuit is complete")
            growth = replace(growth, is_last=True, has_converged=has_converged)
            last = replace(last, converged=has_converged)
            yield Commit(Advance(milestone=1, manifest=last, growth=growth, events=(event,)))
        else:
            settling = Settling(grown.least_gain, steepest, result.energy)
            growth = replace(growth, is_last=False, settling=settling)
            yield Commit(Advance(milestone=1, growth=growth))

    def _next_round(self, growth: Growth, grown: Grown, found: str) -> Advance:
        """Add the chosen generators. Their parameters are 0 in every point that the run holds."""
        last, optimizer = self.entry.manifest, grown.optimizer
        assert last and optimizer
        count = len(optimizer.point)

        def padded(point: HasParams) -> HasParams:
            return replace(
                point, params=np.append(point.params, np.zeros(count - len(point.params)))
            )

        message = (
            f"{found}. Round {growth.round + 1} adds {counted(len(grown.generators), 'angle')}, "
            f"to make {count:,}{', the most allowed' if grown.is_last else ''}"
        )
        return Advance(
            milestone=1,
            manifest=replace(
                padded(last),
                optimizer=optimizer,
                optimizer_owners=even_bounds(count, len(last.optimizer_owners) - 1),
                result=padded(last.result),
                best=padded(last.best),
            ),
            growth=replace(
                growth,
                settling=None,
                round=growth.round + 1,
                chosen=np.concatenate([growth.chosen, grown.generators]),
                layers=grown.layers,
                has_inserted=grown.has_inserted,
                step=self.step,
                energy=last.result.energy,
                previous_plan=self.entry.spec.plan,
            ),
            vectors={name: padded(saved) for name, saved in self.entry.vectors.items()},
            plan=grown.plan,
            obsolete_plan=growth.previous_plan,
            events=(StoredEvent("stationary" if _leaves_start(grown) else "grown", message),),
        )


def _leaves_start(grown: Grown) -> bool:
    """Tell whether the round's angles start beside 0, since the pool had no slope."""
    return bool(grown.optimizer and grown.optimizer.point[-1] and grown.optimizer.start == "left")


def after_step(growth: Growth, last_energy: float, outcome: Outcome) -> Growth:
    """Decide whether a step ends its round. `last_energy` is that of the iterate before it."""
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
