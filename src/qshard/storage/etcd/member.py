"""The supervisor of one coordinator node's etcd member."""

import asyncio
import logging
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import closing, suppress
from pathlib import Path
from typing import Literal

from qshard.errors import InputError, QshardError
from qshard.storage.disk import make_folder
from qshard.storage.etcd import launch, upkeep, witness
from qshard.storage.etcd.access import own_client
from qshard.storage.etcd.member_disk import MemberDisk
from qshard.storage.etcd.rejoin import DEADLOCKS, Action, Quorum, Standing, decide
from qshard.storage.ledger import NOWHERE, UnavailableError
from qshard.wire.channel import Channel, connect, listen
from qshard.wire.cluster_file import ClusterFile

SOLE_SURVIVOR_FILE = "sole-survivor"
"""An operator creates this file in a member's folder to go on without what the missing hold."""

_POLL_S = 0.1
_TIDY_S = 1.0
_ASK_S = 2.0
_LONGEST_JOIN_S = 60.0
_USELESS_AFTER_EXITS = 2

_logger = logging.getLogger(__name__)


class EtcdMember:
    """Keeps coordinator `index`'s member running, from a thread. Its files go in `folder`.

    `announce` is called, in that thread, with each thing that an operator may want to know.
    """

    def __init__(
        self,
        cluster: ClusterFile,
        index: int,
        folder: Path,
        announce: Callable[[str], object] = _logger.info,
    ) -> None:
        self._cluster, self._index, self._announce = cluster, index, announce
        self._size = len(cluster.coordinators)
        self._disk = MemberDisk(folder)
        self._client = own_client(cluster)
        self._process: subprocess.Popen[bytes] | None = None
        self._exits = 0
        """How often in a row etcd has given up without serving."""
        self._join_s = 2.0 + index
        """Two members that join at once wait for each other for ever, until one gives way."""
        self._hang_s = cluster.timeouts.ledger_s
        """It doubles with each restart, so a member that is only slow gets there in the end."""
        self._was_killed = False
        """Whether a signal ended etcd, until it is started again."""
        self._last_news = ""
        self._listening: Future[Callable[[], object]] = Future()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._main()), daemon=True)

    @property
    def pid(self) -> int | None:
        process = self._process
        return process.pid if process else None

    def start(self) -> None:
        """Returns at once. The ledger answers when a majority of the members is up."""
        launch.find_etcd()
        self._thread.start()
        self._listening.result(self._cluster.timeouts.ledger_s)

    def stop(self) -> None:
        if self._thread.is_alive():
            self._listening.result()()
            self._thread.join(_ASK_S)

    async def _main(self) -> None:
        cluster, loop = self._cluster, asyncio.get_running_loop()
        port = cluster.coordinators[self._index].etcd_supervisor_port or 0
        try:
            server = await listen(
                self._answer,
                cluster.listen,
                port,
                key=cluster.key,
                label=_label(self._index),
                kind=None,
                timeout_s=_ASK_S,
            )
        except OSError as error:
            problem = InputError(f"cannot listen on {cluster.listen}:{port}: {error.strerror}")
            self._listening.set_exception(problem)
            return
        task = loop.create_task(self._supervise())
        self._listening.set_result(lambda: loop.call_soon_threadsafe(task.cancel))
        with closing(server), closing(self._client), suppress(asyncio.CancelledError):
            await task

    async def _supervise(self) -> None:
        while True:
            try:
                make_folder(self._disk.folder, mode=0o700)
                launch.require_free_ports(self._cluster, self._index)
                extra = await self._await_turn()
                self._process = launch.launch(self._cluster, self._index, self._disk, extra)
                await self._watch(self._process)
            except (OSError, QshardError) as error:
                self._say(f"could not start: {error}")
            finally:
                if self._process:
                    # All that etcd acknowledged is synced, and a polite stop can take 7 s.
                    self._process.kill()
                    self._process.wait()
                    self._process = None
            pause_s = _POLL_S * 2 ** min(1 + self._exits, 9)
            await asyncio.sleep(min(pause_s, self._cluster.timeouts.regroup_s))

    async def _await_turn(self) -> dict[str, str]:
        """Wait until the member may start. Returns the flags to start it with."""
        was_killed, self._was_killed = self._was_killed, False
        is_whole = await asyncio.to_thread(self._reread_disk)
        # A voter that is seen to have forgotten nothing is as safe as one that never stopped.
        if was_killed and is_whole and self._disk.highest != NOWHERE and self._disk.is_original():
            self._say(Action.RESTART.value)
            return {}
        regroup_s = self._cluster.timeouts.regroup_s
        began = waiting_since = time.monotonic()
        while True:
            standings = await self._standings()
            via, quorum = await self._quorum([m for m, one in standings.items() if one.running])
            now = time.monotonic()
            action = decide(
                self._index, standings, self._size, quorum, now < waiting_since + regroup_s
            )
            if action in DEADLOCKS or quorum:
                waiting_since = now
            self._say(action.value + self._way_out(standings) * (action in DEADLOCKS))
            if action is Action.RESTART and await asyncio.to_thread(self._reread_disk):
                return {}
            if action in (Action.FOUND, Action.REVIVE):
                self._disk.wipe()
                return {"initial-cluster-state": "new" if action is Action.FOUND else "existing"}
            if action is Action.REPLACE:
                return await self._replace(via)
            if now > began + regroup_s:
                # What stopped etcd may have passed, as a full disk does.
                began, self._exits = now, min(self._exits, _USELESS_AFTER_EXITS - 1)
            await asyncio.sleep(_POLL_S)

    def _reread_disk(self) -> bool:
        """Whether the files still hold all that was seen in them."""
        seen, fresh = self._disk.highest, MemberDisk(self._disk.folder)
        if not (is_whole := fresh.position() >= seen):
            fresh.disown()
        self._disk = fresh
        return is_whole

    def _way_out(self, standings: dict[int, Standing]) -> str:
        missing = [
            f"coordinator {index} on {one.host}"
            for index, one in enumerate(self._cluster.coordinators)
            if index not in standings
        ]
        return (
            (f". Start {', '.join(missing)}" if missing else "")
            + ". To go on without what others may hold, "
            + f"create {self._disk.folder / SOLE_SURVIVOR_FILE}"
        )

    async def _replace(self, via: int) -> dict[str, str]:
        name, url = launch.member_name(self._index), launch.peer_url(self._cluster, self._index)
        members = await asyncio.to_thread(upkeep.replace_member, self._client, via, name, url)
        self._disk.wipe()
        return {"initial-cluster": members, "initial-cluster-state": "existing"}

    async def _watch(self, process: subprocess.Popen[bytes]) -> None:
        """Returns when etcd has exited, or hangs."""
        tidying = asyncio.create_task(self._keep_tidy())
        hanging = asyncio.create_task(self._await_hang())
        try:
            deadline = time.monotonic() + self._join_s
            while process.poll() is None:
                if time.monotonic() > deadline and not self._disk.has_log():
                    self._join_s = min(2 * self._join_s, _LONGEST_JOIN_S + self._index)
                    raise UnavailableError("etcd got stuck while it asked its peers who they are")
                if hanging.done():
                    hung_s, self._hang_s = self._hang_s, 2 * self._hang_s
                    self._say(f"has served nothing for {hung_s:g} s, and is started again")
                    return
                await asyncio.sleep(_POLL_S)
        finally:
            tidying.cancel()
            hanging.cancel()
        self._process = None
        self._exits += process.returncode >= 0
        self._was_killed = process.returncode < 0
        await asyncio.to_thread(self._disk.position)  # It remembers the highest.
        lines = launch.log_path(self._disk).read_text(errors="replace").splitlines()
        cause = next((line for line in lines if "panic" in line or "fatal" in line), "")
        self._say(f"exited with code {process.returncode}. {cause[:400]}")

    async def _keep_tidy(self) -> None:
        housekeeper = upkeep.Housekeeper(self._client, self._index)
        while True:
            await asyncio.sleep(_TIDY_S)
            with suppress(UnavailableError, OSError):
                await asyncio.to_thread(self._disk.position)  # It remembers the highest.
                await asyncio.to_thread(housekeeper.tidy)
                self._exits = 0

    async def _await_hang(self) -> None:
        """Returns when this member serves nothing, though it has a majority to do it with."""
        hung_s = 0.0
        while hung_s < self._hang_s:
            await asyncio.sleep(_TIDY_S)
            began = time.monotonic()
            if await asyncio.to_thread(upkeep.up_to_date_members, self._client, self._index):
                hung_s, self._hang_s = 0.0, self._cluster.timeouts.ledger_s
                for name in SOLE_SURVIVOR_FILE, witness.TESTIMONY_FILE:
                    with suppress(OSError):
                        (self._disk.folder / name).unlink()
            elif await self._is_at_fault():
                hung_s += _TIDY_S + min(time.monotonic() - began, _ASK_S)
            else:
                hung_s = 0.0

    async def _is_at_fault(self) -> bool:
        """A member that answers for itself, but has no quorum anywhere, waits for another."""
        running = [member for member, one in (await self._standings()).items() if one.running]
        if 2 * len(running) <= self._size:
            return False
        if (await self._quorum(running))[1]:
            return True
        return not await asyncio.to_thread(upkeep.answers, self._client, self._index)

    async def _standings(self) -> dict[int, Standing]:
        answers = await asyncio.gather(*map(self._ask, range(self._size)))
        return {member: answer for member, answer in enumerate(answers) if answer}

    async def _ask(self, member: int) -> Standing | None:
        if member == self._index:
            return await asyncio.to_thread(self._standing)
        other = self._cluster.coordinators[member]
        with suppress(OSError):
            channel: Channel[Standing] = await connect(
                other.host,
                other.etcd_supervisor_port or 0,
                key=self._cluster.key,
                label=_label(member),
                kind=Standing,
                timeout_s=_ASK_S,
            )
            with closing(channel):
                return await channel.receive(self._cluster.timeouts.connect_s)
        return None

    async def _answer(self, channel: Channel[None]) -> None:
        await channel.send(await asyncio.to_thread(self._standing), _ASK_S)

    def _standing(self) -> Standing:
        running, position = self._process is not None, self._disk.position()
        disk: Literal["own", "restored", "useless"] = "useless"
        if position != NOWHERE and self._exits < _USELESS_AFTER_EXITS:
            disk = "own" if self._disk.is_original() else "restored"
        has_word = (self._disk.folder / SOLE_SURVIVOR_FILE).exists()
        witnessed = witness.recall(self._disk.folder / witness.TESTIMONY_FILE)
        return Standing(disk, position, running, has_word, witnessed)

    async def _quorum(self, running: list[int]) -> tuple[int, Quorum | None]:
        """A member through which the quorum can be reached, if there is one."""
        probes = (asyncio.to_thread(upkeep.up_to_date_members, self._client, m) for m in running)
        lists = zip(running, await asyncio.gather(*probes), strict=True)
        current = {member: len(members) for member, members in lists if members}
        if not current:
            return self._index, None
        return min(current), Quorum(max(current.values()), len(current))

    def _say(self, news: str) -> None:
        if news != self._last_news:
            self._last_news = news
            self._announce(f"etcd member {self._index} {news}")


def _label(member: int) -> str:
    return f"etcd supervisor {member}"
