"""Random histories in which the imports' requests also land late, and bits flip on one disk."""

import asyncio
import random
import re
from contextlib import suppress
from pathlib import Path

from qshard.cluster.etcd.advice import SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.member_status import ask_member_statuses
from qshard.storage.ledger import UnavailableError
from tests.storage.histories import chance
from tests.storage.histories.history import THREE
from tests.storage.histories.machines import cluster_file, say


class RoughHistory(chance.RandomHistory):
    def __init__(self, seed, folder, weakening):
        super().__init__(seed, folder, weakening)
        self.damage = random.Random(f"damage {seed}")
        self.victim = None
        for machine in self.machines:
            machine.is_delayed = True

    def play(self):
        super().play()
        self.damage_a_disk()

    def weights(self):
        return super().weights() | {self.damage_a_disk: 2 * (len(self.members) >= len(THREE))}

    def damage_a_disk(self):
        """Cut the power of a healthy cluster, and flip bits near the keys on one disk.

        All hold what was confirmed. The damaged member goes last, and may have one entry more.
        """
        self.settle()
        victim = self.damage.choice(self.listed())
        for machine in self.listed():
            if machine is not victim:
                machine.kill()
        with suppress(UnavailableError):
            victim.client.call_member(0, "kv/put", {"key": b"unconfirmed"}, 0.2)
        victim.kill()
        path = max(
            victim.folder.glob(self.damage.choice(["data/*/snap/db"] * 3 + ["data/*/*/*.wal"]))
        )
        with path.open("r+b") as file:
            data = file.read(8 << 20)
            keys = [found.start() for found in re.finditer(b"/qshard/", data)]
            for start in self.damage.sample(keys, min(len(keys), 5)):
                place = file.seek(start + self.damage.randrange(-30, 120))
                file.write(bytes([data[place] ^ 1 << self.damage.randrange(8)]))
                say(f"  a bit flips in {path}, {place - start} from {data[start : start + 70]}")
                self.counts["flips"] += 1
        self.victim = victim
        self.settle()
        self.victim = None

    def _is_settled(self):
        if self.victim:
            self.do_without_victim()
        return super()._is_settled()

    def do_without_victim(self):
        """Follow the advice if the longest log is unreadable. It may hold a confirmed step."""
        unreadable = rf"({self.victim.folder}/sealed\.\w+) on \S+ cannot be read to its end"
        asking = ask_member_statuses(cluster_file(self.members), [*range(len(self.members))])
        for index, status in asyncio.run(asking).items():
            if re.search(unreadable, status.waiting):
                (self.listed()[index].folder / SOLE_SURVIVOR_FILE).touch()
            elif (kept := re.search(unreadable, status.failure)) and Path(kept[1]).exists():
                Path(kept[1]).rename(self.folder / f"away{next(self.numbers)}")
                self.counts["unreadable"] += 1


def play_roughly(seed, folder):
    chance.play(seed, folder, kind=RoughHistory)
