"""Proof that the coordinators see one ledger, where qshard does not replicate it itself.

A coordinator stores a fresh object and asks another to read it. If that works, it notes in the
ledger that both see it. A ledger can be led only if it has such notes for a majority of the
coordinators. So a folder that one machine has for itself, or an empty mount point, is never led,
while a shared one can later be led by any coordinator alone.

That shows nothing if there is one coordinator, or if all lose their mount at once. So each also
leaves a mark in the ledger and keeps its name, and leads nothing that lacks it, even at a new path.
Nor does it help another to. A coordinator that has no mark yet heeds that objection, and also that
of one which still finds its mark, in another ledger. It also needs its file's mount, or a permit.
"""

import asyncio
import logging
import secrets
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from msgspec import Struct, field

from qshard import codec
from qshard.cluster.coordinator.witnesses import mark_of
from qshard.cluster.etcd.labels import read_label, write_label
from qshard.cluster.etcd.permit import Permit
from qshard.cluster.etcd.witness import HIGH_WATER_FILE, recall
from qshard.cluster.protocol import orders
from qshard.errors import QshardError
from qshard.storage.disk import disk_access, mount_of
from qshard.storage.ledger import LEASE_LOG, NOWHERE, UnavailableError, WitnessedLedger
from qshard.wire.blocking import BlockingChannel
from qshard.wire.channel import Channel, connect
from qshard.wire.cluster_file import ClusterFile

_RETRIES_PER_HEARTBEAT = 4
_MARK_FILE = "ledger-mark/name"
"""In the node's folder."""

log = logging.getLogger(__name__)


class Challenge(Struct, frozen=True, tag=True):
    """One coordinator's request that another read this object.

    The answer is whether it is there, or the reason why the ledger that has it is not the
    cluster's.
    """

    name: str
    newcomer: int | None = None
    """The challenger, if it has no mark. Then only the others can tell it which ledger is right."""


class _Mark(Struct, frozen=True):
    """An object that this node has left in the ledger at `place`."""

    place: str = field(name="place")
    name: str = field(name="name")
    etcd: str = field(name="etcd", default="")
    """The cluster ID of a site's etcd, since a restored snapshot has the object too."""


class UnsharedLedgerError(QshardError):
    """Too few coordinators are known to see this coordinator's ledger."""


def is_unshared(cluster: ClusterFile, ledger: WitnessedLedger) -> bool:
    """Tell whether some coordinators answer, and none of them takes `ledger` for the cluster's."""
    objects, name = ledger.cluster_log("sharing"), _challenge_name()
    timeouts, answers = cluster.timeouts, []
    dial = partial(
        BlockingChannel[bool | str], key=cluster.key, label=orders.LABEL, kind=bool | str
    )
    objects.put(name, b"")
    try:
        for one in cluster.coordinators:
            with (
                suppress(OSError),
                closing(dial(one.host, one.port, timeout_s=timeouts.connect_s)) as channel,
            ):
                channel.send(Challenge(name), timeouts.silence_s)
                answers.append(channel.receive(timeouts.silence_s))
            if True in answers:
                return False
    finally:
        objects.discard(name)
    return bool(answers)


def _challenge_name() -> str:
    return f"challenge-{secrets.token_hex(16)}"


class SharingProof:
    """One coordinator's part in the proof."""

    def __init__(
        self, cluster: ClusterFile, index: int, ledger: WitnessedLedger, folder: Path
    ) -> None:
        self._cluster, self._index, self._ledger = cluster, index, ledger
        self._objects = ledger.cluster_log("sharing")
        self._others = [i for i in range(len(cluster.coordinators)) if i != index]
        self._answers: dict[int, bool] = {}
        """For each coordinator that has answered, whether it saw this ledger."""
        self._objections: dict[int, tuple[str, str]] = {}
        """Of those that knew another ledger: the fingerprint of the one rejected, and why."""
        self._is_folder = bool(cluster.shared_directory)
        self._etcd = ""
        """The cluster ID of a site's etcd, once it has answered."""
        self._is_misled = False
        """That is another etcd than this node knew. The client stays with it until it ends."""
        self._mark_file, self._is_marked = folder / _MARK_FILE, False
        self._high_water_file, self._permit = folder / HIGH_WATER_FILE, Permit.of_member(folder)
        if mark := self._mark():
            ledger.prefer(mark.etcd)

    async def answer(self, challenge: Challenge, channel: Channel[Challenge]) -> None:
        with suppress(QshardError):
            is_shared = await asyncio.to_thread(self._objects.get, challenge.name) is not None
            if is_shared:
                channel.post(await asyncio.to_thread(self._objection) or True)
            elif challenge.newcomer is None:
                channel.post(False)
            else:
                channel.post(await asyncio.to_thread(self._claim, challenge.newcomer) or False)

    async def challenge_others(self) -> None:
        """Challenge each other coordinator once, unless it has passed."""
        await asyncio.gather(
            *(self._challenge(i) for i in self._others if not self._answers.get(i))
        )

    async def keep_challenging(self) -> None:
        """Raises only so that the coordinator starts anew."""
        heartbeat_s = self._cluster.timeouts.heartbeat_s
        while True:
            is_urgent = 2 * (1 + sum(self._answers.values())) <= len(self._cluster.coordinators)
            await asyncio.sleep(heartbeat_s / _RETRIES_PER_HEARTBEAT if is_urgent else heartbeat_s)
            if self._is_misled:
                await asyncio.sleep(self._cluster.timeouts.ledger_s)
                raise UnsharedLedgerError("another etcd answers, so the endpoints are tried afresh")
            if self._etcd and self._is_marked and not await asyncio.to_thread(self._mark):
                raise UnsharedLedgerError("the mark has gone, so the endpoints are tried afresh")
            if self._is_folder or self._etcd:
                with suppress(QshardError):
                    await asyncio.to_thread(self._review)
            await self.challenge_others()

    def require(self) -> None:
        """Reads afresh, since a mount may have gone."""
        if objection := self._objection():
            raise UnsharedLedgerError(objection)
        if is_new := self._is_new():
            self._heed_objections()
            self._require_mount()
        if self._others:
            self._require_notes()
        if is_new:
            self._leave_mark()
        self._is_marked = True

    def _is_new(self) -> bool:
        return bool(self._is_folder or self._etcd) and not self._mark()

    def _heed_objections(self) -> None:
        """Raise if this ledger was objected to.

        Objections outlast their coordinators, but not the ledger that they were made to.
        """
        for rejected, objection in list(self._objections.values()):
            if rejected == self._ledger.fingerprint():
                raise UnsharedLedgerError(
                    f"{objection}. If the one that objects is gone for good, or a site's endpoints "
                    f"have been mended, restart the node of {self._describe([self._index])}"
                )

    def _require_mount(self) -> None:
        """Refuse a ledger folder whose disk is not mounted.

        If all coordinators are new, only that or a permit tells a missing disk from a first start.
        """
        if not (choice := self._cluster.shared_directory):
            return
        folder, mount = Path(choice.path).resolve(), Path(choice.mount or "/").resolve()
        if not (choice.mount and folder.is_relative_to(mount)):
            if self._permit.is_given():
                return
            doubt = "has a cluster file that names no `mount` above its ledger folder"
            remedy = "give: qshard cluster found CLUSTER_FILE"
        elif mount_of(folder) in mount.parents:
            doubt = f"has nothing mounted at {choice.mount}"
            remedy = 'put mount = "/" in the cluster file, and restart the node'
        else:
            return
        if not self._ledger.cluster_log(LEASE_LOG).entries():
            raise UnsharedLedgerError(
                f"{self._describe([self._index])} {doubt}, and finds no ledger in {choice.path}. "
                "If its disk is missing, mount it. To begin an empty ledger there, " + remedy
            )

    def _claim(self, newcomer: int) -> str:
        """Empty unless this node still finds the ledger that it knew."""
        if not self._mark() or self._objection():
            return ""
        return (
            f"{self._describe([newcomer])} does not share its ledger with "
            f"{self._describe([self._index])}, which has the cluster's in {self._place()}. Check "
            "the way to the shared ledger"
        )

    def _identify(self) -> None:
        if not self._is_folder:
            self._etcd = self._ledger.fingerprint()

    def _review(self) -> None:
        """A hard link or a change of mode voids the notes, just as copying does."""
        for other in [other for other, is_shared in self._answers.items() if is_shared]:
            if self._objects.get(self._note_of(other)) is None:
                del self._answers[other]
        if not self._is_marked:
            self.require()
        self._permit.use_up()  # A client may pass it on again, until a leader has answered.

    def _mark(self) -> _Mark | None:
        mark = read_label(self._mark_file, _Mark)
        return mark if mark and mark.place == self._marked_place() else None

    def _former_mark(self) -> _Mark | None:
        """Find the mark that this cluster's runs had at another place. They may have been moved."""
        mark, seen = read_label(self._mark_file, _Mark), recall(self._high_water_file)
        had_runs = seen.high_water != NOWHERE and seen.cluster == mark_of(self._cluster)
        return mark if mark and had_runs and bool(mark.etcd) == bool(self._etcd) else None

    def _marked_place(self) -> str:
        return f"etcd {site.prefix}" if (site := self._cluster.site_etcd) else self._place()

    def _leave_mark(self) -> None:
        mark = _Mark(self._marked_place(), f"mark-{secrets.token_hex(16)}", self._etcd)
        self._objects.put(mark.name, b"")
        with disk_access("write", self._mark_file):
            write_label(self._mark_file, mark)

    def _objection(self) -> str:
        """Empty unless this node knew another ledger at this place. Then it vouches for nobody."""
        self._identify()
        mark = self._mark() or self._former_mark()
        if not mark or (mark.etcd == self._etcd and self._objects.get(mark.name) is not None):
            return ""
        self._is_misled = mark.etcd != self._etcd
        return (
            f"{self._describe([self._index])} does not find the ledger that it knew in "
            f"{self._place()}, which is empty or holds another. Check the way to the shared "
            f"ledger. To go on with what is there now, remove {self._mark_file.parent} on that "
            "machine"
        )

    def _require_notes(self) -> None:
        unproven = [i for i in self._others if self._objects.get(self._note_of(i)) is None]
        if 2 * len(unproven) < len(self._cluster.coordinators):
            return
        me, place = self._describe([self._index]), self._place()
        if strangers := [i for i in unproven if self._answers.get(i) is False]:
            raise UnsharedLedgerError(
                f"{me} does not share its ledger with {self._describe(strangers)}: {place} holds "
                "other data there. Put it on storage that all coordinators share, or make a new "
                "cluster with: qshard cluster init --ledger etcd"
            )
        raise UnsharedLedgerError(
            f"{me} must see that most coordinators share {place} before it leads. "
            f"Start {self._describe(unproven)}"
        )

    async def _challenge(self, other: int) -> None:
        peer, timeouts = self._cluster.coordinators[other], self._cluster.timeouts
        name = _challenge_name()
        with suppress(OSError, UnavailableError):
            channel: Channel[bool | str] = await connect(
                peer.host,
                peer.port,
                key=self._cluster.key,
                label=orders.LABEL,
                kind=bool | str,
                timeout_s=timeouts.connect_s / 4,
            )
            with closing(channel):
                if await asyncio.to_thread(self._objection):
                    return
                challenge, fingerprint = await asyncio.to_thread(self._store_challenge, name)
                try:
                    channel.post(challenge)
                    answer = await channel.receive(timeouts.silence_s)
                finally:
                    await asyncio.to_thread(self._objects.discard, name)
            if isinstance(answer, str):
                self._objections[other] = fingerprint, answer
            else:
                self._objections.pop(other, None)
                await asyncio.to_thread(self._note, other, answer)

    def _store_challenge(self, name: str) -> tuple[Challenge, str]:
        """Store a challenge, and return it with the fingerprint of the ledger that it is in."""
        fingerprint = self._ledger.fingerprint()
        self._objects.put(name, b"")
        return Challenge(name, self._index if self._is_new() else None), fingerprint

    def _note(self, other: int, is_shared: bool) -> None:
        if is_shared:
            for index in self._index, other:
                self._objects.put(self._note_of(index), b"")
        else:
            self._objects.discard(self._note_of(other))
            if self._answers.get(other) is not False:
                log.error("%s does not see this ledger, %s", self._describe([other]), self._place())
        self._identify()
        self._answers[other] = is_shared

    def _note_of(self, index: int) -> str:
        """Notes hold neither in a copy of the ledger, nor for other machines."""
        one = self._cluster.coordinators[index]
        subject = f"{one.host} {one.port} {self._ledger.fingerprint()}"
        return f"seen-by-{codec.content_hash(subject.encode())}"

    def _place(self) -> str:
        return folder.path if (folder := self._cluster.shared_directory) else "the site's etcd"

    def _describe(self, indices: list[int]) -> str:
        return ", ".join(
            f"coordinator {i} on {self._cluster.coordinators[i].host}" for i in indices
        )
