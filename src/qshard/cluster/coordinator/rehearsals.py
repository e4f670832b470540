"""What trusted machines got in a rehearsal, so that a new one can be tested without the network."""

from collections.abc import Sequence
from typing import NamedTuple

from qshard.arrays import Floats
from qshard.cluster.coordinator.membership import Machine
from qshard.cluster.coordinator.rank_group import RankGroup


class KnownRehearsal(NamedTuple):
    """The hash of each rank of one placement of one plan, at these parameters."""

    plan_hash: str
    placement: tuple[bytes, int]
    """With the spare memory, which decides what each message and each round holds."""
    params: Floats
    by_rank: dict[int, bytes]

    @classmethod
    async def made_by(cls, group: RankGroup, plan_hash: str, params: Floats) -> "KnownRehearsal":
        by_rank = await group.rehearse(list(group.counts), params)
        return cls(plan_hash, _placement_of(group), params, by_rank)

    def fits(self, group: RankGroup, plan_hash: str) -> bool:
        return (plan_hash, _placement_of(group)) == (self.plan_hash, self.placement)

    async def is_repeated_by(
        self, machines: Sequence[Machine], group: RankGroup, plan_hash: str
    ) -> bool:
        if not self.fits(group, plan_hash):
            return False
        return (await group.rehearse(machines, self.params)).items() <= self.by_rank.items()


def _placement_of(group: RankGroup) -> tuple[bytes, int]:
    return group.placed.placement, group.placed.spare_bytes
