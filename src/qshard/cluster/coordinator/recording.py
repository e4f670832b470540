"""Having the nodes write down the ledger's mark, before a client hears what it covers."""

from qshard import codec
from qshard.cluster.coordinator.membership import Machine, Membership, Round
from qshard.cluster.etcd.witness import Testimony
from qshard.cluster.protocol import orders


async def record_on_most(membership: Membership, timeout_s: float, seen: Testimony) -> None:
    """Wait up to `timeout_s` until most workers have synced it, or most nodes if none is a worker.

    A worker runs no coordinator, so its disk does not go back together with the ledger.
    """
    machines = membership.machines.values()
    round_ = _MajorityRound([one for one in machines if not one.hello.is_coordinator] or machines)
    order = codec.encode(orders.Record(seen, round_.ticket))
    for machine in round_.answers:
        machine.channel.post(order)
    await round_.wait(timeout_s)


class _MajorityRound(Round):
    """A round that is settled once most of its machines have succeeded, or all have answered."""

    _successes = 0

    def hear(self, machine: Machine, answer: orders.NodeAnswer) -> None:
        machine.rounds.pop(self.ticket, None)
        self.awaited.discard(machine)
        self._successes += isinstance(answer, orders.Checked) and not answer.problems
        if 2 * self._successes > len(self.answers) or not self.awaited:
            self.settled.set()
