"""The supervisor of one coordinator node's etcd member."""

import asyncio
import logging
import math
import secrets
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import closing, suppress
from pathlib import Path
from typing import Literal, NoReturn

from msgspec.structs import replace

from qshard.cluster.etcd import advice, launch, maintenance, rejoin
from qshard.cluster.etcd.advice import OBEYED_FILE, SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.auditor import Auditor
from qshard.cluster.etcd.disk_status import status_of
from qshard.cluster.etcd.former_folder import FormerFolder
from qshard.cluster.etcd.generation import Generation
from qshard.cluster.etcd.keeper import FolderKeeper
from qshard.cluster.etcd.labels import Seat
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.member_status import (
    ASK_S,
    MemberStatus,
    PatientDialer,
    Statuses,
    StatusQuery,
    ask_member_statuses,
    folders_of,
    longest_handshake_s,
)
from qshard.cluster.etcd.permit import Permit
from qshard.cluster.etcd.program import FULL_DISK, EtcdProcess, find_member_etcd
from qshard.cluster.etcd.rejoin import DEADLOCKS, MemberAction, Quorum
from qshard.cluster.etcd.remote_copy import ListingQuery, ValuesQuery, serve_copy
from qshard.cluster.etcd.voting import MemberVote
from qshard.cluster.node.children import is_working
from qshard.errors import InputError, QshardError
from qshard.faults import fault_point
from qshard.storage.disk import make_folder
from qshard.storage.etcd.access import own_client, peer_urls
from qshard.storage.etcd.gate import name_key
from qshard.storage.etcd.generation_record import GenerationRecord, member_record
from qshard.storage.etcd.voters import VoteQuery, VotingRight, supervisor_label
from qshard.storage.ledger import NOWHERE, UnavailableError
from qshard.wire.channel import Channel, listen
from qshard.wire.cluster_file import ClusterFile, OwnEtcd
from qshard.wire.timeouts import BUSY_PATIENCE

_POLL_S = 0.1
_TIDY_S = 1.0
_PROBE_S = 1.0
_LONGEST_JOIN_S = 60.0
_SILENT_PEER_S = 35.0
"""What a joining etcd may spend on each peer that hangs, or whose name does not resolve."""
_USELESS_AFTER_EXITS = 2
_MOST_DOUBLINGS = 4
_NO_QUORUM_S = 10.0
"""After this, members that run and serve nothing say so."""
_LONGEST_RETRY_S = 3.0
"""Between looks at a full disk or a port in use."""

_Query = StatusQuery | VoteQuery | ListingQuery | ValuesQuery

_logger = logging.getLogger(__name__)


class EtcdMember:
    """Keeps coordinator `index`'s member running, from a thread.

    Its files go in `folder`, which lies in the node's folder. `announce` is called, in that
    thread, with each thing that an operator may want to know. `permit` is the cluster file's.
    """

    def __init__(
        self,
        cluster: ClusterFile,
        index: int,
        folder: Path,
        announce: Callable[[str], object] = _logger.info,
        former: FormerFolder | None = None,
        permit: Permit | None = None,
    ) -> None:
        self._cluster, self._index, self._announce = cluster, index, announce
        self._size = len(cluster.coordinators)
        self._others = [member for member in range(self._size) if member != index]
        self._addresses = peer_urls(cluster)
        self._program = find_member_etcd()
        self._disk, self._former = MemberDisk(folder), former
        self._needs_permit = cluster.ledger == OwnEtcd(needs_permit=True)
        self._permits = permit or Permit(), Permit.of_member(folder)
        self._client = own_client(cluster)
        self._dialer = PatientDialer()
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
        self._ticket, self._used_ticket = secrets.token_hex(8), ""
        self._keeper = FolderKeeper(cluster, index, self._disk.folder, self._statuses, self._say)
        self._auditor = Auditor(cluster, index, self._client, self._say)
        self._vote = MemberVote()
        self._is_newcomer = False
        """Its files came from the quorum a moment ago, and have not yet passed an audit."""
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
                kind=_Query,
                timeout_s=longest_handshake_s(cluster),
            )
        except OSError as error:
            problem = InputError(f"cannot listen on {cluster.listen}:{port}: {error.strerror}")
            self._listening.set_exception(problem)
            return
        task = loop.create_task(self._supervise())
        self._listening.set_result(lambda: loop.call_soon_threadsafe(task.cancel))
        with closing(server), closing(self._client), suppress(asyncio.CancelledError):
            await task
        self._dialer.reset()

    async def _supervise(self) -> None:
        cluster, index = self._cluster, self._index
        while True:
            try:
                self._can_start = True
                extra = await self._await_turn()
                launch.require_free_ports(cluster, index)
                self._vote.note_start()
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
                await asyncio.to_thread(self._disk.high_water)  # It remembers the highest.
            pause_s = min(_POLL_S * 2 ** min(1 + self._failures, 9), cluster.timeouts.regroup_s)
            await asyncio.sleep(pause_s if self._can_start else min(pause_s, _LONGEST_RETRY_S))

    async def _await_turn(self) -> dict[str, str]:
        """Wait until the member may start. Returns the flags to start it with."""
        is_whole = await asyncio.to_thread(self._reread_disk)
        # A voter that is seen to have forgotten nothing is as safe as one that never stopped.
        is_whole = is_whole and self._disk.highest != NOWHERE and self._disk.is_original()
        if self._aborts >= self._most_aborts and await self._quorum(await self._statuses()):
            self._exits, self._most_aborts = _USELESS_AFTER_EXITS, 2 * (self._aborts + 1)
        elif self._was_interrupted and is_whole and not await self._is_left_behind():
            self._say(MemberAction.RESTART.value)
            if not self._others:  # No audit would notice entries that it skips.
                await asyncio.to_thread(self._disk.correct_index)
            return {}
        self._was_interrupted = False
        try:
            return await self._follow_decisions()
        finally:
            self._waiting = ""

    async def _is_left_behind(self) -> bool:
        """Whether the others have turned to another generation while this member kept failing."""
        if not self._failures:
            return False
        statuses = await self._statuses()
        wanted = rejoin.generation_to_run(statuses, self._size, await self._quorum(statuses))
        return wanted not in (None, statuses[self._index].generation)

    async def _follow_decisions(self) -> dict[str, str]:
        self._used_ticket = ""
        waiting_since = time.monotonic()
        while True:
            if await asyncio.to_thread(self._disk.is_replaced):
                await asyncio.to_thread(self._reread_disk)
            statuses = await self._statuses()
            quorum = await self._quorum(statuses)
            self._silent_peers_s = _SILENT_PEER_S * (self._size - len(statuses))
            is_patient = time.monotonic() < waiting_since + self._cluster.timeouts.regroup_s
            action = rejoin.decide(self._index, statuses, self._size, quorum, is_patient)
            if quorum:
                self._keeper.withdraw()
            if quorum or action in DEADLOCKS:
                waiting_since = time.monotonic()
            if quorum and action in (MemberAction.RESTART, MemberAction.REPLACE):
                if (flags := await self._join(action, statuses, quorum)) is not None:
                    return flags
            elif action in DEADLOCKS:
                self._waiting = self._say(action.value + self._way_out(action, statuses))
            else:
                self._waiting = ""
                self._say(action.value)
            if action is MemberAction.PROPOSE:
                self._keeper.propose(statuses)
            elif action in (MemberAction.FOUND, MemberAction.AWAIT_IMPORT):
                generation = rejoin.generation_to_run(statuses, self._size, quorum)
                assert generation
                if statuses[self._index].generation != generation:
                    retire = self._keeper.sealed.retire
                    await asyncio.to_thread(retire, self._disk, folders_of(statuses))
                if action is MemberAction.FOUND:
                    self._ticket, self._used_ticket = secrets.token_hex(8), self._ticket
                    await asyncio.to_thread(self._enter, generation, is_newcomer=False)
                    return {"initial-cluster-state": "new"}
            await asyncio.sleep(_POLL_S)

    def _reread_disk(self) -> bool:
        """Tell whether the files still hold all that was seen in them.

        It goes on past a disk that takes no writes, since the others may need its files.
        """
        with suppress(OSError):
            make_folder(self._disk.folder, mode=0o700)
        seen, fresh = self._disk.highest, MemberDisk(self._disk.folder)
        is_whole = fresh.high_water() >= seen and not (
            fresh.is_original() and fresh.has_broken_log()
        )
        if not is_whole:
            try:
                fresh.disown()
            except OSError:
                if fresh.is_original():
                    fresh.highest, fresh.is_disowned = max(seen, fresh.highest), True
        self._disk = fresh
        return is_whole

    def _way_out(self, action: MemberAction, statuses: Statuses) -> str:
        strangers = "".join(
            f". Coordinator {member} has other addresses in its cluster file"
            for member in self._strangers
        )
        return advice.way_out(action, self._cluster, statuses, self._disk.folder) + strangers

    async def _join(
        self, action: MemberAction, statuses: Statuses, quorum: Quorum
    ) -> dict[str, str] | None:
        """Prepare a start beside a quorum. Returns the flags for it, or None to decide again."""
        is_restart = action is MemberAction.RESTART
        may_copy = not is_restart or rejoin.is_far_behind(self._index, statuses)
        if may_copy:
            sources = {member: statuses[member] for member in quorum.up_to_date}
            at_stake = self._disk.folder if is_restart else None
            if doubt := await self._auditor.doubt_about(sources, len(quorum.voters), at_stake):
                self._waiting = self._say(f"waits to join: {doubt}")
                await asyncio.sleep(_LONGEST_RETRY_S)
                return None
            if sum(not source.is_echo for source in sources.values()) < min(2, len(sources)):
                action = MemberAction.REPLACE  # Its database is set aside, and not overwritten.
        launch.require_free_ports(self._cluster, self._index)
        self._say(action.value)
        if action is MemberAction.REPLACE:
            record = await asyncio.to_thread(self._record_of, quorum)
            await self._keeper.return_runs(folders_of({self._index: statuses[self._index]}), record)
            return await asyncio.to_thread(self._replace, quorum)
        self._vote.trust_next_copy(may_copy)
        return {} if await asyncio.to_thread(self._reread_disk) else None

    def _record_of(self, quorum: Quorum) -> GenerationRecord:
        record = member_record(self._client, quorum.up_to_date[0], _PROBE_S)
        if record is None or record.generation != quorum.generation.token:
            raise UnavailableError("the others have just begun another generation")
        return record

    def _replace(self, quorum: Quorum) -> dict[str, str]:
        """Take a new identity, with an empty disk. Returns the flags for that."""
        address, via = self._addresses[self._index], quorum.up_to_date[0]
        record = self._record_of(quorum)
        voters = maintenance.replace_member(self._client, via, address)
        is_spare = self._is_newcomer and self._disk.generation == quorum.generation
        if kept := self._keeper.sealed.make_room(self._disk, record, is_spare):
            self._say(f"has moved its old files to {kept}")
        self._enter(quorum.generation, is_newcomer=True)
        members = launch.initial_cluster(voters, self._index, address)
        return {"initial-cluster": members, "initial-cluster-state": "existing"}

    def _enter(self, generation: Generation, is_newcomer: bool) -> None:
        self._exits, self._is_newcomer = 0, is_newcomer
        self._vote.trust_next_copy(is_newcomer)
        self._disk.take_seat(Seat(self._addresses[self._index], tuple(sorted(self._addresses))))
        self._disk.enter_generation(generation)
        fault_point("generation.entered")

    async def _watch(self, process: EtcdProcess) -> None:
        """Returns when etcd has exited, or is to be stopped."""
        audits = self._auditor.await_rejection(self._disk, self._note_audited)
        keeping = self._keeper.keep(self._disk, self._auditor)
        duties = self._keep_tidy(), self._await_reason_to_stop(), audits, keeping
        tasks = [asyncio.create_task(duty) for duty in duties]
        try:
            left_s, looked_at = self._join_s + self._silent_peers_s, time.monotonic()
            while process.poll() is None:
                before, looked_at = looked_at, time.monotonic()
                if left_s > 0:  # One that waits for its peers sleeps. A starved one does not.
                    left_s -= (looked_at - before) / (
                        BUSY_PATIENCE if is_working(process.pid) else 1
                    )
                elif not self._disk.has_log():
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
        if FULL_DISK.search(error):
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
                await asyncio.to_thread(self._disk.high_water)  # It remembers the highest.
                await asyncio.to_thread(routine.tidy)

    def _note_audited(self) -> None:
        self._exits, self._is_newcomer = 0, False

    async def _await_reason_to_stop(self) -> str:
        """Returns when this member serves nothing, and a restart may change that."""
        hung_s, pause_s = 0.0, 2 * _POLL_S
        heard_at = proposed_at = time.monotonic()
        joined_at = heard_at + self._silent_peers_s
        while hung_s < self._hang_s:
            await asyncio.sleep(pause_s)
            began = time.monotonic()
            state = await asyncio.to_thread(self._probe)
            if state != "silent":
                hung_s, heard_at, self._waiting = 0.0, began, ""
            if state == "serving":
                self._served_at, pause_s = began, _TIDY_S
                await self._note_serving()
                continue
            statuses = await self._statuses()
            quorum, mine = await self._quorum(statuses), statuses[self._index]
            if wanted := rejoin.generation_to_run(statuses, self._size, quorum):
                proposed_at = began
            if wanted not in (None, mine.generation):
                return "is stopped, since the others are not in its generation"
            if began > proposed_at + _NO_QUORUM_S and not rejoin.has_served(statuses, mine):
                return "is stopped, since nobody imports the ledger into its generation"
            if state == "silent":
                running = sorted(member for member, status in statuses.items() if status.running)
                has_majority, self._waiting = 2 * len(running) > self._size, ""
                if has_majority and not quorum and began > heard_at + _NO_QUORUM_S:
                    self._waiting = self._say(advice.describe_no_quorum(self._cluster, running))
                may_be_joining = not (quorum or self._served_at) and began < joined_at
                is_at_fault = has_majority and not may_be_joining and await self._hangs(quorum)
                took_s = pause_s + min(time.monotonic() - began, ASK_S)
                hung_s = hung_s + took_s if is_at_fault else 0.0
        hung_s, self._hang_s, self._was_interrupted = self._hang_s, 2 * self._hang_s, True
        return f"has served nothing for {hung_s:g} s, and is started again"

    def _probe(self) -> Literal["serving", "importing", "silent"]:
        """Read the generation's record through this member, and note it on the disk."""
        try:
            if record := member_record(self._client, self._index, _PROBE_S):
                with suppress(OSError):
                    self._disk.note_record(record)
                return "serving"
            name = {"key": name_key(self._disk.generation.token)}
            if "kvs" not in self._client.call_member(self._index, "kv/range", name, _PROBE_S):
                self._client.call_member(self._index, "kv/put", name, _PROBE_S)
            return "importing"
        except UnavailableError:
            return "silent"

    async def _note_serving(self) -> None:
        self._hang_s, self._failures, self._failure = self._cluster.timeouts.ledger_s, 0, ""
        self._keeper.withdraw()
        self._dialer.reset()
        for permit in self._permits:
            await asyncio.to_thread(permit.use_up)
        with suppress(OSError):
            (self._disk.folder / SOLE_SURVIVOR_FILE).replace(self._disk.folder / OBEYED_FILE)
            self._vote.trust_next_copy(True)
        await asyncio.to_thread(self._vote.note_serving, self._disk)
        if self._former:
            await asyncio.to_thread(self._former.note_serving, self._client)

    async def _hangs(self, quorum: Quorum | None) -> bool:
        """False for a member that answers for itself, and only lacks a quorum."""
        answers = await asyncio.to_thread(maintenance.answers_alone, self._client, self._index)
        return bool(quorum) or not answers

    async def _statuses(self) -> Statuses:
        found = await ask_member_statuses(self._cluster, self._others, dialer=self._dialer)
        self._strangers = [m for m, one in found.items() if one.addresses != self._addresses]
        kin = {member: one for member, one in found.items() if member not in self._strangers}
        return kin | {self._index: await self._status()}

    async def _answer(self, channel: Channel[_Query]) -> None:
        while True:
            message = await channel.receive(self._cluster.timeouts.silence_s)
            if isinstance(message, VoteQuery):
                await channel.send(await self._voting_right(), ASK_S)
            elif isinstance(message, ListingQuery):
                await serve_copy(channel, self._disk.folder / message.name, self._cluster.timeouts)
            elif isinstance(message, StatusQuery):
                if message.wants_audit:
                    self._auditor.due_at = 0.0
                try:
                    status = await self._status()
                except Exception as error:  # Silence would be taken for a node that is down.
                    failure = self._for_clients(f"cannot be examined by its node: {error}")
                    status = MemberStatus(failure=failure, is_known=False)
                await channel.send(status, ASK_S)

    async def _voting_right(self) -> VotingRight:
        process = self._process
        right = await asyncio.to_thread(self._vote.right, self._disk)
        return right if process and process is self._process else VotingRight(obstacle="is stopped")

    async def _status(self) -> MemberStatus:
        address, is_rejected = self._addresses[self._index], self._exits >= _USELESS_AFTER_EXITS
        keeper, is_running = self._keeper, self._process is not None
        found = await asyncio.to_thread(status_of, self._disk, keeper.sealed, address, is_running)
        flaw = found.failure and self._for_clients(found.failure)
        troubles = [self._failure, flaw, self._auditor.dispute, keeper.failure]
        is_trusted = found.is_trusted or await asyncio.to_thread(self._vote.trusts, self._disk)
        if self._process:
            state = (await self._voting_right()).obstacle or "catches up" * self._vote.awaits_copy
            troubles.append(state and self._for_clients(state))
        return replace(
            found,
            is_serving=time.monotonic() < (self._served_at or -math.inf) + _NO_QUORUM_S,
            is_restarting=self._was_interrupted,
            is_intact=found.is_intact and not is_rejected,
            addresses=self._addresses,
            is_trusted=is_trusted,
            ticket=self._ticket,
            used_ticket=self._used_ticket,
            proposal=keeper.proposal,
            failure=". ".join(filter(None, troubles)),
            waiting=self._waiting or keeper.waiting,
            former_folder=self._former.place if self._former else "",
            is_unused=bool(self._former and self._former.is_unused),
            may_found=not found.folders and await asyncio.to_thread(self._may_found),
        )

    def _may_found(self) -> bool:
        return not self._needs_permit or any(permit.is_given() for permit in self._permits)

    async def _quorum(self, statuses: Statuses) -> Quorum | None:
        """The members that show that they are up to date in a generation that serves, if any do."""
        running = [member for member, status in statuses.items() if status.running]
        probes = (
            asyncio.to_thread(maintenance.up_to_date_members, self._client, member)
            for member in running
        )
        answers = zip(running, await asyncio.gather(*probes), strict=True)
        if not (lists := {member: listed for member, listed in answers if listed}):
            return None
        voters = tuple(voter["peerURLs"][0] for voter in max(lists.values(), key=len))
        return Quorum(statuses[min(lists)].generation, voters, tuple(sorted(lists)))

    def _fail(self, reason: str, error: str) -> None:
        self._failures += 1
        if full := FULL_DISK.search(error):
            self._failure = self._say(advice.describe_full_disk(full[0].lower(), self._disk.folder))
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
