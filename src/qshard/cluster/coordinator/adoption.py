"""Finding the ranks that a run had under the last leader, so that their step is not lost."""

from typing import NamedTuple

from qshard.cluster.coordinator.membership import Machine, Membership
from qshard.cluster.coordinator.silence import Silence
from qshard.cluster.protocol.orders import BegunStep, KeptRanks, Roster
from qshard.wire import clock
from qshard.wire.cluster_file import Timeouts
from qshard.wire.timeouts import LONGEST_TIMEOUT_S

_LOOKS_PER_HEARTBEAT = 4


class Orphans(NamedTuple):
    """All ranks of one launch. They have outlived their leader."""

    by_machine: dict[Machine, KeptRanks]
    """In rank order."""

    @property
    def first(self) -> KeptRanks:
        return next(iter(self.by_machine.values()))

    @property
    def roster(self) -> Roster:
        assert self.first.roster
        return self.first.roster

    @property
    def attempts(self) -> set[str]:
        """The names under which they may be saving."""
        steps = (step for kept in self.by_machine.values() for step in kept.steps)
        return {step.save_as for step in steps if step.save_as}

    def steps_after(self, committed: int) -> list[BegunStep] | None:
        """Those that any machine has begun, in order. None if the ranks cannot go on from there.

        The last leader may have reached only some machines with its last order.
        """
        begun: dict[int, BegunStep] = {}
        for kept in self.by_machine.values():
            if not kept.steps[0].step - 1 <= committed <= kept.steps[-1].step:
                return None
            for each in kept.steps:
                if each.step not in begun or each.work_s > begun[each.step].work_s:
                    begun[each.step] = each
        return [begun[step] for step in sorted(begun) if step > committed]


async def find_orphans(job: str, membership: Membership, timeouts: Timeouts) -> Orphans | None:
    """Waits for their machines to join. None as soon as one is lost, or has no such ranks."""
    began_at = clock.now()
    # An agent dials again only now and then, and a busy machine is slow to connect and to answer.
    joining_s = max(timeouts.settle_s, min(timeouts.connect_s, timeouts.silence_s))

    def may_join(name: str, work_s: float = 0.0, index: int = 0) -> bool:
        now = clock.now()
        if name not in membership.heard_at:
            is_expected = name or len(membership.heard_at) < membership.expected
            listened_s = now - membership.listening_since
            return listened_s < (joining_s if is_expected else timeouts.settle_s)
        silent_s = now - membership.heard_at[name]
        at_peers_s = membership.silence_at_peers_s(job, index)
        silence = Silence(silent_s, silent_s, at_peers_s, 0.0, False, work_s)
        if work_s > timeouts.settle_s and not silence.is_fatal(timeouts.silence_s):
            return True
        return max(silent_s, now - began_at) < joining_s

    while clock.now() - began_at < LONGEST_TIMEOUT_S:
        machines = membership.machines
        found = {name: m.kept_ranks[job] for name, m in machines.items() if job in m.kept_ranks}
        newest = max(found.values(), key=lambda kept: (kept.epoch, bool(kept.roster)), default=None)
        if newest and newest.roster:
            names = newest.roster.counts
            missing = {
                name: index
                for index, name in enumerate(names)
                if name not in found or found[name].launch != newest.launch
            }
            if not missing:
                return Orphans({machines[name]: found[name] for name in names})
            work_s = max(newest.awaited_s, *(step.work_s for step in newest.steps))
            if not all(n not in machines and may_join(n, work_s, missing[n]) for n in missing):
                return None
        # The empty name stands for the machines that this coordinator has not heard yet.
        elif not any(may_join(name) for name in {"", *membership.heard_at} - machines.keys()):
            return None
        await membership.await_change(timeouts.heartbeat_s / _LOOKS_PER_HEARTBEAT)
    return None
