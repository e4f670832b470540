"""`qshard node`: the one command on each machine of a standing cluster."""

import logging
import secrets
import signal
import socket
import sys
import time
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from qshard.cluster.etcd.permit import Permit
from qshard.cluster.node.children import start_logging
from qshard.cluster.node.identity import choose_coordinator, choose_seat, lock_folder
from qshard.cluster.node.save_place import require_saves_in_use
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.node.supervisor import Supervisor
from qshard.cluster.protocol.notice import DEFAULT_NOTICE_S
from qshard.cluster.protocol.options import MAX_RANKS
from qshard.cluster.protocol.seats import DownOrder, down_orders
from qshard.errors import InputError, QshardError
from qshard.faults import fault_point
from qshard.rank.trace_folder import trace_folder
from qshard.storage.ledger import UnavailableError, checked_name
from qshard.storage.store.opening import open_store, require_store
from qshard.wire.addresses import exchange_address
from qshard.wire.cluster_file import ClusterFile, Store, read_cluster_file

_STOP_SIGNALS = signal.SIGTERM, signal.SIGINT
_SIGNAL_POLL_S = 0.05
"""A signal that Linux gives to another thread does not wake the main one, which handles it."""
_LONGEST_NOTICE_S = 1_000_000

log = logging.getLogger(__name__)


def run_node(
    path: Path,
    name: str | None = None,
    slots: int = 1,
    coordinator: int | None = None,
    data_folder: Path | None = None,
    advertise: str | None = None,
    rank_port: int | None = None,
    cores: int | None = None,
    memory_bytes: int | None = None,
    notice_s: float = DEFAULT_NOTICE_S,
    zone: str = "",
) -> None:
    """Be one node until SIGTERM, SIGINT or `cluster_down`. Call it from the main thread.

    It is also the coordinator whose host is its name or this machine, or number `coordinator`
    (-1 for none). In a cluster with a store, any node may lead but one with -1.
    Its ranks listen from `rank_port` upwards. With no slots it runs no ranks.
    Its links to machines of another `zone` are slow or dear.
    After a first SIGTERM its jobs have `notice_s` to leave it. Any other signal ends it at once.
    Both signals stay ignored afterwards, since `cluster_down` also signals a node that obeys it.
    """
    cluster = read_cluster_file(path)
    name = name or socket.gethostname()
    _check(name, slots, rank_port, cores, memory_bytes, notice_s)
    trace_folder()  # Or each job that came here would be refused.
    if cluster.store and coordinator not in (None, -1):
        raise InputError(
            "any node may lead a cluster with a store, so leave --coordinator out, or give -1 "
            "for a node that must not"
        )
    given_address = advertise
    if slots and cluster.exchange_network and not advertise:
        advertise = exchange_address(cluster.exchange_network, cluster.listen)
    folder = Path(data_folder or cluster.data_folder, name).absolute()
    with ExitStack() as stack:
        stack.enter_context(lock_folder(folder, cluster))
        if cluster.store:
            seat = choose_seat(cluster.listen, cluster.store.port, given_address, stack)
            index = None if coordinator == -1 else 0
            role = f", at {seat.host}:{seat.port}"
        else:
            seat, index = None, choose_coordinator(cluster, folder, coordinator, stack)
            role = "" if index is None else f", as coordinator {index}"
        settings = NodeSettings(
            cluster=cluster,
            name=name,
            instance=secrets.token_hex(8),
            slots=slots,
            coordinator=index,
            seat=seat,
            folder=str(folder),
            advertise=advertise,
            rank_port=rank_port,
            cores=cores,
            memory_bytes=memory_bytes,
            notice_s=notice_s,
            zone=zone,
        )
        start_logging(settings)
        log.info("starts with %d slots%s", slots, role)
        # If it is ignored, as some launchers leave it, every child seems to exit with code 0.
        stack.callback(signal.signal, signal.SIGCHLD, signal.signal(signal.SIGCHLD, signal.SIG_DFL))
        with suppress(KeyboardInterrupt):
            for number in _STOP_SIGNALS:
                signal.signal(number, _interrupt_once)
            if cluster.store:
                settings = replace(
                    settings, down_stamp=_await_store(cluster, cluster.store, folder)
                )
            permit = Permit.beside(path)
            if index is not None and cluster.shared_directory and permit.is_given():
                settings.permit.give()
                permit.use_up()
            if index is not None and cluster.members:
                from qshard.cluster.etcd.former_folder import FormerFolder
                from qshard.cluster.etcd.member import EtcdMember

                home = settings.etcd_folder
                former = FormerFolder(path, cluster, index, home)
                member = EtcdMember(cluster, index, home, log.warning, former, permit)
                member.start()
                stack.callback(member.stop)
            supervisor = Supervisor(settings)
            stack.callback(supervisor.stop)
            signal.signal(signal.SIGTERM, partial(_give_notice, supervisor))
            while not supervisor.ended.is_set():  # An interrupt in `wait` can break its lock.
                time.sleep(_SIGNAL_POLL_S)
            _ignore_stop_signals()
        _ignore_stop_signals()
    log.info("has ended")
    fault_point("node.ended")


def run_detached_node(
    path: str, name: str, slots: int, coordinator: int | None, cores: int, memory_bytes: int
) -> None:
    try:
        run_node(Path(path), name, slots, coordinator, cores=cores, memory_bytes=memory_bytes)
    except QshardError as error:
        sys.exit(str(error))


def _await_store(cluster: ClusterFile, store: Store, folder: Path) -> int:
    """Refuse a store that is not the cluster's or not safe, and wait for one that is silent.

    Returns the stamp of its last `cluster down`.
    """
    ledger, complaint = open_store(store, cluster.timeouts), ""
    while True:
        try:
            require_store(store, ledger, tests_writes=True)
            require_saves_in_use(cluster, store, ledger, folder)
            return (down_orders(ledger).value or DownOrder()).stamp
        except UnavailableError as error:
            if not complaint:
                log.warning("waits for the store: %s", complaint := str(error))
        time.sleep(cluster.timeouts.heartbeat_s)


def _give_notice(supervisor: Supervisor, *_: object) -> None:
    signal.signal(signal.SIGTERM, _interrupt_once)
    supervisor.give_notice()


def _interrupt_once(*_: object) -> NoReturn:
    for number in _STOP_SIGNALS:  # Python prints an error if one is pending when it gets SIG_IGN.
        signal.signal(number, lambda *_: None)
    raise KeyboardInterrupt


def _ignore_stop_signals() -> None:
    for number in _STOP_SIGNALS:
        signal.signal(number, signal.SIG_IGN)


def _check(
    name: str,
    slots: int,
    rank_port: int | None,
    cores: int | None,
    memory_bytes: int | None,
    notice_s: float,
) -> None:
    try:
        checked_name(name)
    except InputError:
        raise InputError(f"{name!r} cannot name a node. Use letters, digits and _ . + -") from None
    limits = (
        ("slots", slots, 0, MAX_RANKS),
        ("rank port", rank_port, 1, 65535),
        ("number of cores", cores, 1, 1 << 16),
        ("memory", memory_bytes, 1, 1 << 62),
        ("notice", notice_s, 0, _LONGEST_NOTICE_S),
    )
    for what, value, least, most in limits:
        if value is not None and not least <= value <= most:
            raise InputError(f"the node's {what} must be from {least} to {most:,}, not {value}")
