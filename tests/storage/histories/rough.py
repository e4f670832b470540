"""Random histories in which the imports' requests also land late, and bits flip on one disk."""

import asyncio
import random
import re
import shutil
from contextlib import ExitStack, suppress
from pathlib import Path

from qshard.cluster.etcd.advice import SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.folder_copy import open_copy
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.member_status import ask_member_statuses
from qshard.errors import QshardError
from qshard.storage.ledger import NOWHERE, UnavailableError
from qshard.wire.cluster_file import Timeouts
from tests.storage.histories import chance
from tests.storage.histories.history import THREE
from tests.storage.histories.machines import cluster_file, copy, say


class Damage:
    """The bits that were flipped in one `file` of a stopped member, while `others` stayed sound."""

    def __init__(self, folder, file, others):
        self.data, self.file, self.flips = folder / "data", file.relative_to(folder / "data"), []
        self.inode, self.end = self.data.stat().st_ino, MemberDisk(folder).high_water()
        self.sound_end = max(MemberDisk(other).high_water() for other in others)
        self.explained = set()

    def flip(self, place, bit):
        self.flips.append((place, bit))
        flip_bit(self.data / self.file, place, bit)

    def assert_explains(self, sealed, scratch):
        """Only this folder has the last entry, and only these flips keep it from being read."""
        if sealed in self.explained:
            return
        assert sealed.stat().st_ino == self.inode, f"NEEDLESS WAIT: {sealed} was not damaged"
        assert self.end > self.sound_end, "NEEDLESS WAIT: a sound log is as long"
        copy(sealed, scratch)
        assert readable_end(scratch) < self.end, f"NEEDLESS WAIT: {sealed} can be read"
        for flip in self.flips:
            flip_bit(scratch / self.file, *flip)
        assert readable_end(scratch) >= self.end, "NEEDLESS WAIT: the flips are not the cause"
        shutil.rmtree(scratch)
        self.explained.add(sealed)


def flip_bit(path, place, bit):
    with path.open("r+b") as file:
        file.seek(place)
        (byte,) = file.read(1)
        file.seek(place)
        file.write(bytes([byte ^ 1 << bit]))


def readable_end(data):
    with suppress(QshardError), ExitStack() as stack:
        return open_copy(data, stack, Timeouts()).listing.high_water
    return NOWHERE


class RoughHistory(chance.RandomHistory):
    def __init__(self, seed, folder, weakening):
        super().__init__(seed, folder, weakening)
        self.damage = random.Random(f"damage {seed}")
        self.victim = self.harm = None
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
        if not self.settle():  # An emptied ledger would have no keys to damage.
            with self.leading(self.members, patience_s=90) as leader:
                leader.submit("a")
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
        others = [machine.folder for machine in self.listed() if machine is not victim]
        self.harm = Damage(victim.folder, path, others)
        with path.open("rb") as file:
            data = file.read(8 << 20)
        keys = [found.start() for found in re.finditer(b"/qshard/", data)]
        for start in self.damage.sample(keys, min(len(keys), 5)):
            place = start + self.damage.randrange(-30, 120)
            self.harm.flip(place, self.damage.randrange(8))
            say(f"  a bit flips in {path}, {place - start} from {data[start : start + 70]}")
            self.counts["flips"] += 1
        self.victim = victim
        self.settle()
        self.victim = None

    def _is_settled(self):
        if self.victim:
            self.do_without_victim()
        return super()._is_settled()

    def obey_advice(self, members):
        """One damaged disk in a healthy cluster excuses no wait but that for its longest log."""
        if not self.victim:
            super().obey_advice(members)

    def do_without_victim(self):
        """Follow the advice if the longest log is unreadable. It may hold a confirmed step."""
        unreadable = rf"({self.victim.folder}/sealed\.\w+) on \S+ cannot be read to its end"
        asking = ask_member_statuses(cluster_file(self.members), [*range(len(self.members))])
        for index, status in asyncio.run(asking).items():
            awaited = re.search(unreadable, status.waiting)
            named = awaited or re.search(unreadable, status.failure)
            if not (named and (sealed := Path(named[1])).exists()):
                continue
            self.harm.assert_explains(sealed, self.folder / "examined")
            if awaited:
                (self.listed()[index].folder / SOLE_SURVIVOR_FILE).touch()
            else:
                sealed.rename(self.folder / f"away{next(self.numbers)}")
                self.counts["unreadable"] += 1


def play_roughly(seed, folder):
    chance.play(seed, folder, kind=RoughHistory)
