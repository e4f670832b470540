"""The supervisor of one coordinator node's etcd member."""

import asyncio
import logging
import re
import secrets
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import closing, suppress
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from qshard.cluster.etcd import advice, launch, maintenance, rejoin, reports, seats, wal, witness
from qshard.cluster.etcd.advice import SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.auditor import Auditor
from qshard.cluster.etcd.disk_status import status_of
from qshard.cluster.etcd.generation import Generation
from qshard.cluster.etcd.labels import Seat
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.member_status import ASK_S, ask_member_statuses
from qshard.cluster.etcd.program import EtcdProcess, find_etcd
from qshard.cluster.etcd.rejoin import DEADLOCKS, MemberAction, Quorum
from qshard.cluster.etcd.reports import MemberStatus, Statuses
from qshard.cluster.etcd.voting import MemberVote
from qshard.errors import InputError, QshardError
from qshard.storage.disk import make_folder
from qshard.storage.etcd.access import own_client, peer_urls
from qshard.storage.etcd.voters import VoteQuery, VotingRight, supervisor_label
from qshard.storage.ledger import NOWHERE, UnavailableError
from qshard.wire.channel import Channel, listen
from qshard.wire.cluster_file import ClusterFile

_POLL_S = 0.1
_TIDY_S = 1.0
_REPLAY_S = 3.0
"""For etcd to apply its log. Until then it may list the members of an earlier time."""
_LONGEST_JOIN_S = 60.0
_SILENT_PEER_S = 35.0
"""What a joining etcd may spend on each peer that hangs, or whose name does not resolve."""
_USELESS_AFTER_EXITS = 2
_MOST_DOUBLINGS = 4
_NO_QUORUM_S = 10.0
"""After this, members that run and serve nothing say so."""
_FULL_DISK = re.compile("no space left on device|disk quota exceeded", re.IGNORECASE)
_LONGEST_RETRY_S = 3.0
"""Between looks at a full disk or a port in use."""

_logger = logging.getLogger(__name__)


class EtcdMember:
    """Keeps coordinator `index`'s member running, from a thread.

    Its files go in `folder`, which lies in the node's folder. `announce` is called, in that
    thread, with each thing that an operator may want to know. With `awaits_nodes`, no quorum is
    begun until a coordinator has passed on what the nodes remember.
    """

    def __init__(
        self,
        cluster: ClusterFile,
        index: int,
        folder: Path,
        announce: Callable[[str], object] = _logger.info,
        awaits_nodes: bool = False,
    ) -> None:
        self._cluster, self._index, self._announce = cluster, index, announce
        self._size = len(cluster.coordinators)
        self._others = [member for member in range(self._size) if member != index]
        self._addresses = peer_urls(cluster)
        self._program = find_etcd()
        wal.crc32c(b"")  # Compiling it later would keep the others waiting for a status.
        self._disk = MemberDisk(folder)
        self._client = own_client(cluster)
        self._process: EtcdProcess | None = None
        self._exits = 0
        """How often in a row etcd has given up without serving, though its disk had room."""
        self._aborts, self._most_aborts = 0, _USELESS_AFTER_EXITS
        """After serving. The limit doubles, since new files may not be the cure."""
        self._failures = 0
        """How often in a row it has failed for any reason."""
        self._join_s = 2.0 + index
        """Two members that join at once wait for each other for ever, until one gives way."""
        self._silent_peers_s = 0.0
        """For the members that were missing at the last decision."""
        self._hang_s = cluster.timeouts.ledger_s
        """It doubles with each restart, so a member that is only slow gets there in the end."""
        self._was_interrupted = False
        """Whether etcd ended with its log intact, as far as is known, until it starts again."""
        self._can_start = True
        self._served_at: float | None = None
        """When the running etcd last showed that it is up to date."""
        self._proposal: tuple[Generation, float] | None = None
        """With the time at which it lapses."""
        self._testimonies: dict[str | None, witness.Testimony] = {}
        """The highest for each ledger, since the member last served."""
        self._has_listened = not awaits_nodes
        self._auditor = Auditor(cluster, index, self._client, self._say)
        self._vote = MemberVote(self._addresses, cluster.timeouts.regroup_s)
        self._is_newcomer = False
        """Its files came from the quorum a moment ago, and have not yet passed an audit."""
        self._notice = "", 0.0
        """That steps were discarded, and until when clients are told so."""
        self._failure = self._waiting = self._last_news = ""
        self._strangers: list[int] = []
        """The members whose cluster files have other addresses."""
        self._listening: Future[Callable[[], object]] = Future()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._main()), daemon=True)

    @property
    def pid(self) -> int | None:
        process = self._process
        return process.pid if process else None

    def start(self) -> None:
        """Returns at once. The ledger answers when a majority of the members is up."""
        self._thread.start()
        self._listening.result(self._cluster.timeouts.ledger_s)

    def stop(self) -> None:
        if self._thread.is_alive():
            self._listening.result()()
            self._thread.join(ASK_S)

    async def _main(self) -> None:
        cluster, loop = self._cluster, asyncio.get_running_loop()
        port = cluster.coordinators[self._index].etcd_supervisor_port or 0
        try:
            server = await listen(
                self._answer,
                cluster.listen,
                port,
                key=cluster.key,
                label=supervisor_label(self._index),
                kind=witness.Testimonies | VoteQuery,
                timeout_s=ASK_S,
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
        cluster, index = self._cluster, self._index
        while True:
            try:
                launch.require_free_ports(cluster, index)
                self._can_start = True
                extra = await self._await_turn()
                self._vote.note_start(self._disk.seat)
                self._process = launch.launch(self._program, cluster, index, self._disk, extra)
                self._was_interrupted, self._served_at = False, None
                await self._watch(self._process)
            except QshardError as error:
                self._say(f"could not start: {error}")
            except Exception as error:  # Such as a lack of threads. Nothing else would restart it.
                self._can_start = False
                self._was_interrupted |= self._process is not None
                self._fail("could not start", str(error))
            finally:
                if self._process:
                    # All that etcd acknowledged is synced, and a polite stop can take 7 s.
                    self._process.kill()
                    self._process.wait()
                    self._process = None
            with suppress(Exception):
                await asyncio.to_thread(self._disk.position)  # It remembers the highest.
            pause_s = min(_POLL_S * 2 ** min(1 + self._failures, 9), cluster.timeouts.regroup_s)
            await asyncio.sleep(pause_s if self._can_start else min(pause_s, _LONGEST_RETRY_S))

    async def _await_turn(self) -> dict[str, str]:
        """Wait until the member may start. Returns the flags to start it with."""
        is_whole = await asyncio.to_thread(self._reread_disk)
        # A voter that is seen to have forgotten nothing is as safe as one that never stopped.
        is_whole = is_whole and self._disk.highest != NOWHERE and self._disk.is_original()
        if self._aborts >= self._most_aborts and (await self._quorum(await self._statuses()))[1]:
            self._exits, self._most_aborts = _USELESS_AFTER_EXITS, 2 * (self._aborts + 1)
        elif self._was_interrupted and is_whole:
            self._say(MemberAction.RESTART.value)
            return {}
        self._was_interrupted = False
        try:
            return await self._follow_decisions()
        finally:
            self._waiting = ""

    async def _follow_decisions(self) -> dict[str, str]:
        regroup_s = self._cluster.timeouts.regroup_s
        began = waiting_since = time.monotonic()
        while True:
            if await asyncio.to_thread(self._disk.is_replaced):
                await asyncio.to_thread(self._reread_disk)
            statuses = await self._statuses()
            via, quorum = await self._quorum(statuses)
            now = time.monotonic()
            self._silent_peers_s = _SILENT_PEER_S * (self._size - len(statuses))
            is_patient = now < waiting_since + regroup_s
            action = rejoin.decide(self._index, statuses, self._size, quorum, is_patient)
            generation = rejoin.generation_to_run(statuses, quorum)
            if action in DEADLOCKS or action is MemberAction.AWAIT_NODES or quorum:
                waiting_since, self._proposal = now, None
            if quorum:
                self._spend_word()
            may_copy = rejoin.copies_a_database(self._index, statuses, quorum, action)
            if may_copy and quorum and not await self._may_copy(via, statuses, quorum, action):
                continue
            is_chosen = not quorum and any(one.sole_survivor for one in statuses.values())
            self._vote.trust_next_copy(may_copy or is_chosen or action is MemberAction.REVIVE)
            if action in DEADLOCKS:
                self._waiting = self._say(action.value + self._way_out(action, statuses))
            else:
                self._waiting = ""
                self._say(action.value)
            if action is MemberAction.RESTART and await asyncio.to_thread(self._reread_disk):
                assert generation
                await asyncio.to_thread(self._prepare_restart, generation)
                return {}
            if action in (MemberAction.PROPOSE, MemberAction.PROPOSE_LEDGER):
                self._propose(statuses)
            if action in (MemberAction.FOUND, MemberAction.REVIVE, MemberAction.REPLACE):
                assert generation
                if action is MemberAction.REVIVE:
                    head = rejoin.survivor(statuses, generation)
                    await seats.await_loaded(self._cluster, head, generation)
                return await asyncio.to_thread(self._join, action, via, statuses, generation)
            if now > began + regroup_s:
                # What stopped etcd may have passed.
                began, self._exits = now, min(self._exits, _USELESS_AFTER_EXITS - 1)
            await asyncio.sleep(_POLL_S)

    def _reread_disk(self) -> bool:
        """Whether the files still hold all that was seen in them."""
        make_folder(self._disk.folder, mode=0o700)
        seen, fresh = self._disk.highest, MemberDisk(self._disk.folder)
        is_whole = fresh.position() >= seen and not (fresh.is_original() and fresh.log.is_broken())
        if not is_whole:
            fresh.disown()
        self._disk = fresh
        return is_whole

    def _way_out(self, action: MemberAction, statuses: Statuses) -> str:
        strangers = "".join(
            f". Coordinator {member} has other addresses in its cluster file"
            for member in self._strangers
        )
        folder = self._disk.folder
        return advice.way_out(action, self._cluster, statuses, self._index, folder) + strangers

    def _propose(self, statuses: Statuses) -> None:
        now, timeouts = time.monotonic(), self._cluster.timeouts
        # Members that are only slow to load their databases get there in the end.
        slack = 2 ** min(rejoin.failed_generations(statuses) // 2, _MOST_DOUBLINGS)
        lapses_at = now + slack * max(timeouts.regroup_s, timeouts.ledger_s) + self._silent_peers_s
        self._proposal = rejoin.next_generation(statuses, secrets.token_hex(8)), lapses_at
        if witnesses := advice.name_witnesses(statuses):
            news = f"obeys {SOLE_SURVIVOR_FILE}, and discards the later steps known to {witnesses}"
            self._notice = self._say(news), lapses_at

    def _prepare_restart(self, generation: Generation) -> None:
        if self._disk.log.is_broken():
            self._say(f"has a damaged log. A copy of its files is in {self._disk.keep_copy()}")
        entered = self._disk.generation
        self._disk.enter_generation(entered if entered.name == generation.name else generation)

    async def _may_copy(
        self, via: int, statuses: Statuses, quorum: Quorum, action: MemberAction
    ) -> bool:
        others = [member for member, one in statuses.items() if one.running and member != via]
        sources = {member: statuses[member] for member in (via, *await self._member_lists(others))}
        at_stake = self._disk.folder if action is MemberAction.RESTART else None
        if doubt := await self._auditor.doubt_about(sources, len(quorum.voters), at_stake):
            self._waiting = self._say(f"waits to join: {doubt}")
            await asyncio.sleep(_LONGEST_RETRY_S)
        elif at_stake and sum(not one.is_echo for one in sources.values()) < min(2, len(sources)):
            kept = await asyncio.to_thread(self._disk.keep_copy)
            self._say(f"is about to get another's database. A copy of its files is in {kept}")
        return not doubt

    def _join(
        self, action: MemberAction, via: int, statuses: Statuses, generation: Generation
    ) -> dict[str, str]:
        """With an empty disk. Returns the flags for it."""
        address, voters = self._addresses[self._index], self._addresses
        if action is MemberAction.REVIVE:
            voters = rejoin.voters_to_revive(statuses, generation)
        if action is MemberAction.REPLACE:
            maintenance.follow_cluster_file(self._client, via, self._addresses)
            voters = maintenance.replace_member(self._client, via, address)
        is_spare = self._is_newcomer and self._disk.generation.name == generation.name
        if kept := self._disk.set_aside(is_spare and action is MemberAction.REPLACE):
            self._say(f"has moved its old files to {kept}")
        self._exits, self._is_newcomer = 0, action is MemberAction.REPLACE
        self._disk.enter_generation(generation)
        self._disk.take_seat(Seat(address, tuple(sorted(voters))))
        if action is MemberAction.FOUND:
            return {"initial-cluster-state": "new"}
        members = launch.initial_cluster(voters, self._index, address)
        return {"initial-cluster": members, "initial-cluster-state": "existing"}

    async def _watch(self, process: EtcdProcess) -> None:
        """Returns when etcd has exited, or is to be stopped."""
        audits = self._auditor.await_rejection(self._disk, self._note_audited)
        duties = self._keep_tidy(), self._await_reason_to_stop(), audits
        tasks = [asyncio.create_task(duty) for duty in duties]
        try:
            deadline = time.monotonic() + self._join_s + self._silent_peers_s
            while process.poll() is None:
                if time.monotonic() > deadline and not self._disk.has_log():
                    self._join_s = min(2 * self._join_s, _LONGEST_JOIN_S + self._index)
                    raise UnavailableError("etcd got stuck while it asked its peers who they are")
                if ended := [task for task in tasks if task.done()]:
                    self._say(ended[0].result())
                    return
                await asyncio.sleep(_POLL_S)
        finally:
            self._waiting = ""
            for task in tasks:
                task.cancel()
        self._process = None
        if process.returncode < 0:
            self._was_interrupted = True
            self._say(f"exited with code {process.returncode}")
            return
        error = await asyncio.to_thread(process.last_error)
        if _FULL_DISK.search(error):
            self._was_interrupted, self._can_start = True, False
        else:
            self._exits += 1
            self._was_interrupted = self._served_at is not None
            self._aborts += self._was_interrupted
        self._fail(f"exited with code {process.returncode}", error)

    async def _keep_tidy(self) -> NoReturn:
        routine = maintenance.Maintenance(self._client, self._index)
        while True:
            await asyncio.sleep(_TIDY_S)
            with suppress(UnavailableError, OSError):
                await asyncio.to_thread(self._disk.position)  # It remembers the highest.
                await asyncio.to_thread(routine.tidy)

    def _note_audited(self) -> None:
        self._exits, self._is_newcomer = 0, False

    async def _await_reason_to_stop(self) -> str:
        """Returns when this member serves nothing, and a restart may change that."""
        hung_s, pause_s = 0.0, 2 * _POLL_S
        started_at = time.monotonic()
        joined_at = started_at + self._silent_peers_s
        while hung_s < self._hang_s:
            await asyncio.sleep(pause_s)
            began = time.monotonic()
            if await asyncio.to_thread(maintenance.up_to_date_members, self._client, self._index):
                self._served_at, self._waiting = began, ""
                await self._note_serving()
                hung_s, pause_s = 0.0, _TIDY_S if self._vote.is_settled else 2 * _POLL_S
                continue
            if began > started_at + _REPLAY_S:
                await asyncio.to_thread(
                    seats.record_seat_as_peer, self._cluster, self._index, self._disk
                )
            statuses = await self._statuses()
            _, quorum = await self._quorum(statuses)
            if self._disk.has_log() and rejoin.is_outdated(self._index, statuses, quorum):
                return "is stopped, since the others are not in its generation"
            running = sorted(member for member, one in statuses.items() if one.running)
            is_stuck = not quorum and 2 * len(running) > self._size
            self._waiting = ""
            if is_stuck and began > (self._served_at or started_at) + _NO_QUORUM_S:
                self._waiting = self._say(advice.describe_no_quorum(self._cluster, running))
            may_be_joining = not (quorum or self._served_at) and began < joined_at
            is_at_fault = await self._is_at_fault(statuses, quorum) and not may_be_joining
            hung_s = hung_s + pause_s + min(time.monotonic() - began, ASK_S) if is_at_fault else 0.0
        hung_s, self._hang_s, self._was_interrupted = self._hang_s, 2 * self._hang_s, True
        return f"has served nothing for {hung_s:g} s, and is started again"

    async def _note_serving(self) -> None:
        self._hang_s, self._failures, self._failure = self._cluster.timeouts.ledger_s, 0, ""
        self._proposal, self._testimonies = None, {}
        if self._spend_word():
            self._vote.trust_next_copy(True)
        await asyncio.to_thread(self._vote.note_serving, self._disk)
        seat = await asyncio.to_thread(self._follow_cluster_file)
        if seat and not self._vote.is_settled:
            present = list(await self._statuses())
            self._vote.settle(seat, len(await self._member_lists(present)) == len(present))

    def _spend_word(self) -> bool:
        with suppress(OSError):
            (self._disk.folder / SOLE_SURVIVOR_FILE).unlink()
            return True
        return False

    def _follow_cluster_file(self) -> Seat | None:
        """The peer key covers the file's addresses, so all of a quorum have the same ones."""
        seat = seats.record_seat(self._client, self._index, self._disk)
        if seat and not {*seat.voters} <= {*self._addresses}:
            with suppress(UnavailableError):
                maintenance.follow_cluster_file(self._client, self._index, self._addresses)
        return seat

    async def _is_at_fault(self, statuses: Statuses, quorum: Quorum | None) -> bool:
        """A member that answers for itself, but has no quorum anywhere, waits for another."""
        answers = await asyncio.to_thread(seats.record_seat, self._client, self._index, self._disk)
        if 2 * sum(one.running for one in statuses.values()) <= self._size:
            return False
        return bool(quorum) or not answers

    async def _statuses(self) -> Statuses:
        found = await ask_member_statuses(self._cluster, self._others)
        self._strangers = [m for m, one in found.items() if one.addresses != self._addresses]
        kin = {member: one for member, one in found.items() if member not in self._strangers}
        return kin | {self._index: await self._status()}

    async def _answer(self, channel: Channel[witness.Testimonies | VoteQuery]) -> None:
        while True:
            message = await channel.receive(self._cluster.timeouts.silence_s)
            if isinstance(message, VoteQuery):
                await channel.send(await self._voting_right(), ASK_S)
                continue
            for each in message.heard + (() if self._others else message.of_members):
                if each.position > self._testimonies.get(each.ledger, witness.Testimony()).position:
                    self._testimonies[each.ledger] = each
            self._has_listened |= message.has_listened
            if message.wants_audit:
                self._auditor.due_at = 0.0
            try:
                status = await self._status()
            except Exception as error:  # Silence would be taken for a node that is down.
                failure = self._for_clients(f"cannot be examined by its node: {error}")
                status = MemberStatus("useless", NOWHERE, False, failure=failure, is_known=False)
            await channel.send(status, ASK_S)

    async def _voting_right(self) -> VotingRight:
        process = self._process
        right = await asyncio.to_thread(self._vote.right, self._disk)
        return right if process and process is self._process else VotingRight(obstacle="is stopped")

    async def _status(self) -> MemberStatus:
        (proposal, lapses_at), now = self._proposal or (None, 0.0), time.monotonic()
        address = self._addresses[self._index]
        found = await asyncio.to_thread(
            status_of, self._disk, address, self._exits >= _USELESS_AFTER_EXITS
        )
        flaw = found.failure and self._for_clients(found.failure)
        notice = self._notice[0] if now < self._notice[1] else ""
        troubles = [self._failure, flaw, self._auditor.dispute, notice]
        is_trusted = found.is_trusted or await asyncio.to_thread(self._vote.trusts, self._disk)
        if self._process:
            state = (await self._voting_right()).obstacle or "catches up" * self._vote.awaits_copy
            troubles.append(state and self._for_clients(state))
        return replace(
            found,
            running=self._process is not None,
            is_serving=self._served_at is not None and now < self._served_at + _NO_QUORUM_S,
            addresses=self._addresses,
            testimonies=(*found.testimonies, *self._testimonies.values()),
            has_listened=self._has_listened,
            is_trusted=is_trusted,
            proposal=proposal if now < lapses_at else None,
            can_start=self._can_start,
            failure=". ".join(filter(None, troubles)),
            waiting=self._waiting,
        )

    async def _member_lists(self, members: list[int]) -> dict[int, list[str]]:
        """The peer URLs that each lists, of those that show that they are up to date."""
        probes = (
            asyncio.to_thread(maintenance.up_to_date_members, self._client, m) for m in members
        )
        lists = zip(members, await asyncio.gather(*probes), strict=True)
        return {member: [one["peerURLs"][0] for one in found] for member, found in lists if found}

    async def _quorum(self, statuses: Statuses) -> tuple[int, Quorum | None]:
        """A member through which the quorum can be reached, if there is one."""
        lists = await self._member_lists([m for m, one in statuses.items() if one.running])
        if not lists:
            return self._index, None
        via = max(lists, key=lambda member: statuses[member].generation.number)
        longest = max(lists.values(), key=len)
        voters = reports.places(longest, self._addresses)
        return via, Quorum(voters, len(lists), statuses[via].generation)

    def _fail(self, reason: str, error: str) -> None:
        self._failures += 1
        if full := _FULL_DISK.search(error):
            self._failure = self._say(
                f"has a full disk ({full[0].lower()}). Make room for {self._disk.folder}"
            )
        else:
            self._failure = self._say(f"{reason}: {error}")

    def _say(self, news: str) -> str:
        """Returns it as clients are to hear it."""
        if news != self._last_news:
            self._last_news = news
            self._announce(f"etcd member {self._index} {news}")
        return self._for_clients(news)

    def _for_clients(self, news: str) -> str:
        return f"etcd member {self._index} on {self._cluster.coordinators[self._index].host} {news}"
